package agent

import (
	"time"

	"peerstat/internal/base/clock"
)

// decisionWait is just under a client's usual timeout.
const decisionWait = 9 * time.Second

// driveOnceDecided is drive, but just after a pause it waits while the node finds out whether it has been replaced.
// A host that keeps stalling may never find out, so after decisionWait the write goes ahead, and is not counted.
// Such a host is short of CPU, so the wait takes none.
func (a *Agent) driveOnceDecided(call func(now clock.Time)) {
	until := a.mono() + decisionWait
	for {
		var decided chan struct{}
		a.drive(func(now clock.Time) {
			if !a.node.Undecided(now) || now.Mono >= until || a.finished {
				call(now)
				return
			}
			if a.decided == nil {
				a.decided = make(chan struct{})
			}
			decided = a.decided
		})
		if decided == nil {
			return
		}
		select {
		case <-decided:
		case <-a.done:
		case <-time.After(until - a.mono()):
		}
	}
}

// noteDecision wakes the writes that wait, once the node knows whether they count. Its caller holds the mutex.
func (a *Agent) noteDecision() {
	if a.decided != nil && !a.node.StillUndecided() {
		close(a.decided)
		a.decided = nil
	}
}
