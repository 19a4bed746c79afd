package main

import (
	"net/http"
	"strings"
	"syscall"
	"testing"
	"time"

	"peerstat/internal/testtool"
)

// Each waking calls for a word from the nearest peers on whether the node has been replaced, and one of them never gives it.
func TestAWriteToAnAgentThatKeepsStallingGetsAReceipt(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	n := newNetwork(t, 2, "--epoch", "10s")
	p := n.nodes[0]
	testtool.Within(t, time.Minute, func() (bool, string) { return p.status().Ready && p.status().Contacts > 0, "it is not counted yet" })
	n.nodes[1].Kill()
	stall := func() {
		p.Pause(t)
		time.Sleep(1500 * time.Millisecond)
		p.Signal(t, syscall.SIGCONT)
		time.Sleep(300 * time.Millisecond)
	}
	stall()
	replied := make(chan error, 1)
	go func() {
		reply, err := http.Post(p.url+"/v1/readings", "application/json", strings.NewReader(`{"counters":{"c":1}}`))
		if err == nil {
			err = reply.Body.Close()
		}
		replied <- err
	}()
	for stalls := 0; len(replied) == 0; stalls++ {
		if stall(); stalls == 15 {
			t.Fatal("the write is still waiting")
		}
	}
	testtool.Must(t, <-replied)
}
