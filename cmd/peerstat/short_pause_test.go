package main

import (
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"peerstat/internal/testtool"
)

// Agents at rest have no timer but their pulse, and each is paused at another moment of that.
func TestAPauseOfUnderFiveSecondsFlagsNothing(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	const agents, epoch, pause = 8, 10 * time.Second, 4450 * time.Millisecond
	n := newNetwork(t, 0)
	for range agents {
		n.add("--epoch", epoch.String())
	}
	all, opens := n.nodes, time.Now().Add(2*time.Second).Truncate(epoch).Add(2*epoch)
	var pauses sync.WaitGroup
	took := make([]time.Duration, agents)
	for i, p := range all {
		pauses.Go(func() {
			time.Sleep(time.Until(opens.Add(3500*time.Millisecond + time.Duration(i)*time.Second/agents)))
			began := time.Now()
			p.Pause(t)
			time.Sleep(pause)
			p.Signal(t, syscall.SIGCONT)
			p.status()
			took[i] = time.Since(began)
		})
	}
	pauses.Wait()
	time.Sleep(time.Until(opens.Add(2 * epoch)))
	// On a busy machine a pause may have been longer than was meant.
	long := slices.DeleteFunc(slices.Clone(took), func(d time.Duration) bool { return d < pause+150*time.Millisecond })
	if a := all[0].final(opens.Unix()/int64(epoch.Seconds()), ""); a.Counted != agents || a.Incomplete > len(long) {
		t.Errorf("after pauses of %v it counts %d, of which %d incomplete", took, a.Counted, a.Incomplete)
	}
}
