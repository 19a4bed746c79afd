package main

import (
	"context"
	"errors"
	"fmt"
	"syscall"
	"testing"
	"time"

	"peerstat/api"
	"peerstat/client"
	"peerstat/internal/testtool"
)

func TestAStreamHasAnEventForEveryEpochOfAPause(t *testing.T) {
	t.Parallel()
	p := newNetwork(t, 3).settle().nodes[2]
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	events := map[int64]api.Answer{}
	var first, last int64
	for a, err := range p.goClient().Watch(ctx, client.Query{}) {
		testtool.Must(t, err)
		events[a.Epoch] = a
		if first == 0 && !a.Final && a.Status != api.NotConverged {
			first = a.Epoch
			p.Pause(t)
			time.Sleep(8 * time.Second)
			p.Signal(t, syscall.SIGCONT)
			last = time.Now().Unix()
		}
		if first != 0 && a.Epoch > last+2 {
			break
		}
	}
	fetched := 0
	for epoch := first; epoch <= last; epoch++ {
		if a := events[epoch]; a.Counted > 0 && epoch > first+1 && epoch < last-2 { // These ended while it slept.
			fetched++
		}
		if a, told := events[epoch]; !told || a.Final && a.Status != p.final(epoch, "").Status {
			t.Errorf("epoch %d of the pause has the event %+v", epoch-first, a)
		}
	}
	if fetched == 0 {
		t.Error("no epoch that it slept through has figures")
	}
}

func TestTheClientSaysWhatAHistoryLacks(t *testing.T) {
	t.Parallel()
	n, flags := newNetwork(t, 2), []string{"--name", "back", "--region", "fra", "--data-dir", t.TempDir()}
	p := n.add(flags...)
	n.settle()
	p.final(nextEpoch(), "")
	p.stop()
	n.nodes[0].Pause(t)
	n.nodes[1].Pause(t)
	_, err := n.start(flags...).goClient().History(t.Context(), client.Query{})
	if _, lacks := errors.AsType[*client.LacksError](err); !lacks {
		t.Errorf("the error is %v", err)
	}
}

func TestAWriteThatIsTooLargeIsFlagged(t *testing.T) {
	t.Parallel()
	p := newNetwork(t, 1).settle().nodes[0]
	first := nextEpoch()
	if code := p.sendHead(fmt.Sprintf("POST /v1/readings HTTP/1.1\r\nContent-Length: %d", api.MaxBody+1))(); code != 413 {
		t.Fatal(code)
	}
	flagged := 0
	for epoch, last := first, nextEpoch(); epoch <= last; epoch++ {
		flagged += p.final(epoch, "").Incomplete
	}
	if flagged != 1 {
		t.Errorf("%d epochs are flagged", flagged)
	}
}
