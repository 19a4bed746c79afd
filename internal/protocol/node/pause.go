package node

import (
	"fmt"
	"time"

	"peerstat/internal/base/clock"
)

// AwakeEvery is how often a host should call Awake.
const AwakeEvery = 200 * time.Millisecond

// stallShows is for how many epochs a pause that kept the node out of an answer stays a problem.
const stallShows = 6

// lastPause is what the operator is told of pauses.
type lastPause struct {
	// lasted is how long the process did not run, the last time that this was across a close.
	lasted time.Duration
	// missed is the last epoch that such a pause kept the node out of.
	missed int64
}

// Awake tells the node that its process is running. Between its own timers it could not tell when a pause began, and would take a shorter one for a stall.
func (n *Node) Awake(now clock.Time) {
	if now.Mono < n.next {
		n.link.NoteAwake(now.Mono)
	}
}

// notePulse makes the node due at once after a pause.
func (n *Node) notePulse(now time.Duration) {
	if n.link.NotePulse(now) {
		n.next = min(n.next, now)
	}
}

// notePause acts on any pause since the node last ran, and reports whether it was a stall.
func (n *Node) notePause() (stalled bool) {
	if late := n.link.NoteDue(n.next); late > 0 {
		// The node asks to run at each close, so a pause across one is late from then or sooner.
		if first, open := n.epochs.At(n.now.Wall-late-time.Millisecond), n.epochs.At(n.now.Wall); first < open {
			n.pause.lasted = late
			n.attendance.Paused(first, open-1)
		}
	}
	n.notePulse(n.now.Mono)
	pause := n.link.TakePause()
	if pause.Woke {
		n.clones.Woke(pause.Longest)
	}
	return pause.Stalled
}

// judgePause reports a pause that has kept the node out of an epoch which has just ended.
func (n *Node) judgePause(epoch int64) {
	p := &n.pause
	switch {
	case epoch >= n.calendar.first && n.attendance.MissedForPause(epoch, n.members.Fleet()):
		p.missed = epoch
		n.report(ProblemPaused, fmt.Sprintf("this agent did not run for at least %v across a close, so epoch %d does not count it: "+
			"look for a paused or throttled process, swapping, or a host that is short of CPU", p.lasted.Round(100*time.Millisecond), epoch))
	case epoch >= p.missed+stallShows || epoch < p.missed:
		n.withdraw(ProblemPaused)
	}
}
