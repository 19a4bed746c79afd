package load

import "time"

const (
	// A node that runs lateBy overdue twice within pausingFor keeps pausing, for that long.
	lateBy, pausingFor = 250 * time.Millisecond, 10 * time.Second
	// A process that does not run for stallAfter, or for an epoch, has stalled: its feeders may have given up on it.
	stallAfter = 5 * time.Second
	// pulse is the longest that a node rests. A pause that ends before the next timer would otherwise go unseen.
	pulse = time.Second
)

// pauses are the times in which the process did not run at all.
type pauses struct {
	ranAt, notedAt, lateUntil, pausingUntil time.Duration
	// awakeAt is the last call of NoteAwake that came on time.
	awakeAt time.Duration
	// stallEnded is the end of the last stall, or zero.
	stallEnded time.Duration
	// pending is what TakePause will return.
	pending Pause
}

// Pause is what has happened to the process since the last TakePause.
type Pause struct {
	// Woke is set if it has been paused for long enough to have been replaced.
	Woke bool
	// Stalled is set if it has been paused for so long that its feeders may have given up on it.
	Stalled bool
	// Longest is the longest that it may not have run.
	Longest time.Duration
}

// TakePause returns each pause once.
func (m *Meter) TakePause() (p Pause) {
	p, m.pauses.pending = m.pauses.pending, Pause{}
	return p
}

// NoteDue takes the time by which the node had asked to run. It returns how late it is, or zero unless that shows a pause.
func (m *Meter) NoteDue(due time.Duration) time.Duration {
	p, now := &m.pauses, m.now.Mono
	late := now - max(due, p.notedAt)
	p.notedAt = now
	if late < lateBy {
		return 0
	}
	if now < p.lateUntil {
		p.pausingUntil = now + pausingFor
	}
	p.lateUntil, p.pending.Woke = now+pausingFor, true
	if late >= min(stallAfter, m.epoch) {
		p.stallEnded, p.pending.Stalled = now, true
	}
	return late
}

// NotePulse takes a run of the node, and reports whether it follows a pause. That may have begun at any moment since the last.
func (m *Meter) NotePulse(now time.Duration) (woke bool) {
	p := &m.pauses
	p.pending.Longest = max(p.pending.Longest, now-max(p.ranAt, p.awakeAt))
	if p.pending.Longest > stallAfter {
		p.stallEnded, p.pending.Stalled = now, true
	}
	woke = now-p.ranAt >= pulse+lateBy
	p.ranAt, p.pending.Woke = now, p.pending.Woke || woke
	return woke
}

// NoteAwake takes a sign that the process is running between the node's timers.
func (m *Meter) NoteAwake(now time.Duration) {
	if p := &m.pauses; now <= max(p.ranAt, p.awakeAt)+pulse {
		p.awakeAt = now
	}
}

// NextPulse returns when the node must run again, even with nothing to do.
func (m *Meter) NextPulse() time.Duration { return m.pauses.ranAt + pulse }

// KeepsPausing reports whether the process is paused again and again. Peers are then likely to be
// slow rather than gone, so a node starts nothing that can wait, and calls nobody silent.
func (m *Meter) KeepsPausing() bool { return m.now.Mono < m.pauses.pausingUntil }

// StalledAfter reports whether the last stall ended after a time.
func (m *Meter) StalledAfter(at time.Duration) bool {
	return m.pauses.stallEnded != 0 && at < m.pauses.stallEnded
}
