package node

import (
	"fmt"
	"time"

	"peerstat/internal/base/clock"
)

const (
	// A node whose timers are lateBy overdue twice within starvedFor is starved, for that long. Once may be a pause.
	lateBy, starvedFor = 250 * time.Millisecond, 10 * time.Second
	// A process that does not run for stallAfter, or for an epoch, has stalled: its feeders may have given up on it.
	stallAfter = 5 * time.Second
	// pulse is the longest that a node rests. A pause that ends before the next timer would otherwise go unseen.
	pulse = time.Second
	// stallShows is for how many epochs a pause that kept the node out of an answer stays a problem.
	stallShows = 6
)

// lateness is what the node has seen of its own timers. Its times are monotonic.
type lateness struct {
	ranAt, notedAt, lateUntil, starvedUntil time.Duration
	// awakeAt is the last call of Awake that came on time.
	awakeAt time.Duration
	// wokeAt is the end of the last stall, or zero.
	wokeAt time.Duration
	// stalled is set from the end of a stall until the epochs that it touched are spoiled.
	stalled bool
	// woken is set from the end of a pause in which the process may have been replaced, until it asks whether it was.
	woken bool
	// unseen is the longest that the process may not have run, since its lateness was last noted.
	unseen time.Duration
	// pause is how long the process did not run, the last time that this was across a close.
	pause time.Duration
	// missed is the last epoch that such a pause kept the node out of.
	missed int64
}

// noteLateness compares the present with the times at which the node last ran and asked to run.
func (n *Node) noteLateness() {
	l, now := &n.standing.lateness, n.now.Mono
	if late := now - max(n.next, l.notedAt); late >= lateBy {
		n.noteLate(late)
	}
	n.notePulse(now)
	if l.woken {
		l.woken = false
		n.beginVigil(l.unseen)
	}
	l.unseen = 0
	l.notedAt, n.recall.Starved = now, n.starved()
}

// AwakeEvery is how often a host should call Awake.
const AwakeEvery = 200 * time.Millisecond

// Awake tells the node that its process is running. Between its own timers it could not tell when a pause began, and would take a shorter one for a stall.
func (n *Node) Awake(now clock.Time) {
	if l := &n.standing.lateness; now.Mono <= max(l.ranAt, l.awakeAt)+pulse && now.Mono < n.next {
		l.awakeAt = now.Mono
	}
}

// notePulse looks for a stall, which may have begun at any moment since the last run.
func (n *Node) notePulse(now time.Duration) {
	l := &n.standing.lateness
	l.unseen = max(l.unseen, now-max(l.ranAt, l.awakeAt))
	if l.unseen > stallAfter {
		l.wokeAt, l.stalled = now, true
	}
	if now-l.ranAt >= pulse+lateBy {
		l.woken, n.next = true, min(n.next, now)
	}
	l.ranAt = now
}

// spoilStalled flags the epoch in which the node has just woken from a stall, and the earlier ones that are not frozen yet.
func (n *Node) spoilStalled() {
	l := &n.standing.lateness
	if !l.stalled {
		return
	}
	l.stalled = false
	for _, f := range n.calendar.flights {
		f.spoiled = f.spoiled || f.own == nil && f.epoch <= n.calendar.open
	}
}

// nextPulse returns when the node must run again, even with nothing to do.
func (n *Node) nextPulse() time.Duration { return n.standing.lateness.ranAt + pulse }

func (n *Node) noteLate(late time.Duration) {
	l, now := &n.standing.lateness, n.now.Mono
	if now < l.lateUntil {
		l.starvedUntil = now + starvedFor
	}
	l.lateUntil = now + starvedFor
	l.woken = true
	if late >= min(stallAfter, n.cfg.Epoch) {
		l.wokeAt, l.stalled = now, true
	}
	// The node asks to run at each close, so a pause across one is late from then or sooner.
	if first, open := n.epochs.At(n.now.Wall-late-time.Millisecond), n.epochs.At(n.now.Wall); first < open {
		l.pause = late
		n.recall.Attendance.Paused(first, open-1)
	}
}

// starved reports whether the node's timers keep running late. Then slow peers are no news, and it does not ask after them.
func (n *Node) starved() bool { return n.now.Mono < n.standing.lateness.starvedUntil }

// sleptThrough reports whether an epoch in flight had closed before the process woke from a stall.
func (n *Node) sleptThrough(epoch int64) bool {
	woke := n.standing.lateness.wokeAt
	return woke != 0 && n.now.MonoAt(n.epochs.Close(epoch)) < woke
}

// judgePause reports a pause that has kept the node out of an epoch which has just ended.
func (n *Node) judgePause(epoch int64) {
	l := &n.standing.lateness
	switch {
	case epoch >= n.calendar.first && n.recall.Attendance.MissedForPause(epoch, n.ledger.Fleet()):
		l.missed = epoch
		n.report(ProblemPaused, fmt.Sprintf("this agent did not run for at least %v across a close, so epoch %d does not count it: "+
			"look for a paused or throttled process, swapping, or a host that is short of CPU", l.pause.Round(100*time.Millisecond), epoch))
	case epoch >= l.missed+stallShows || epoch < l.missed:
		n.withdraw(ProblemPaused)
	}
}
