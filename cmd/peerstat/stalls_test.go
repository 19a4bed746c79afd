package main

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"syscall"
	"testing"
	"time"

	"peerstat/api"
	"peerstat/internal/testtool"
)

// Each waking calls for a word from the nearest peers on whether the node has been replaced, and they never run at the same time.
func TestAWriteToAnAgentThatKeepsStallingGetsAReceipt(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	n := newNetwork(t, 3, "--epoch", "10s")
	p := n.nodes[0]
	testtool.Within(t, time.Minute, func() (bool, string) { return get[api.Answer](p, "/v1/answer").Counted == 3, "they are not counted" })
	stall := func() {
		for _, running := range n.nodes {
			running.Signal(t, syscall.SIGCONT)
			time.Sleep(150 * time.Millisecond)
			running.Pause(t)
			time.Sleep(350 * time.Millisecond)
		}
	}
	replied := make(chan error, 1)
	// This is the only write. A node that has readings for an epoch need not ask.
	time.AfterFunc(5*time.Second, func() {
		reply, err := http.Post(p.url+"/v1/readings", "application/json", strings.NewReader(`{"counters":{"c":1}}`))
		if err == nil {
			text, _ := io.ReadAll(reply.Body)
			if err = reply.Body.Close(); reply.StatusCode != http.StatusOK {
				err = fmt.Errorf("%s: %s", reply.Status, text)
			}
		}
		replied <- err
	})
	for stalls := 0; len(replied) == 0; stalls++ {
		if stall(); stalls == 15 {
			t.Fatal("the write is still waiting")
		}
	}
	testtool.Must(t, <-replied)
}
