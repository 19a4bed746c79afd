package node

import (
	"slices"
	"time"

	"peerstat/internal/base/clock"
)

// A node that finds its clock off sits out only once the writes that it has confirmed are in their total. A clock that runs on
// would put it out of earshot before that. It then goes by the time that its peers told it, kept on the machine's oscillator.

const (
	// A node that is winding down leaves its clock once that is off by leaveClockAt, just before peers stop hearing it.
	leaveClockAt = 700 * time.Millisecond
	// Writes that the fleet's time puts over misdatedBy outside their epoch are not delivered. No clock that peers hear is further ahead.
	misdatedBy = 750 * time.Millisecond
)

// windDown is the time from the verdict against a clock until the node sits out.
type windDown struct {
	// last is the last epoch for which the node takes readings, or 0 unless its clock has been found off, by so much, at foundAt.
	last           int64
	ahead, foundAt time.Duration
	// replies are those that the verdict rests on.
	replies []witness
	// origin is the fleet's wall time when the oscillator read zero. It is zero if the node must not go by it, and borrowed is set once it does.
	origin   time.Duration
	borrowed bool
}

// refuses reports whether the node takes no readings for an epoch. Feeders go by the machine's clock, so with borrowed time it takes none.
func (w *windDown) refuses(epoch int64) bool { return w.borrowed || w.last > 0 && epoch > w.last }

// timeAt returns the time that the node goes by at a reading of the machine's clocks.
func (w *windDown) timeAt(now clock.Time) clock.Time {
	if w.borrowed {
		now.Wall = w.origin + now.Oscillator()
	}
	return now
}

// windDownAfter acts on the replies of a verdict that the clock is ahead by so much.
func (n *Node) windDownAfter(last int64, ahead time.Duration, replies []witness) {
	n.time.creep = creep{}
	n.time.winding = windDown{last: last, ahead: ahead, foundAt: n.now.Mono, replies: slices.Clone(replies), origin: n.fleetOrigin(ahead, replies)}
}

// windsDownFirst acts on a poll that goes against a clock which has been seen to move, and reports whether there are confirmed writes to wait for.
func (n *Node) windsDownFirst() bool {
	k := &n.time
	if k.off || n.movedBy() == 0 || n.fleetOrigin(n.movedBy(), k.witnesses) == 0 {
		return false
	}
	for _, f := range slices.Backward(n.calendar.flights) {
		if f.confirmed {
			n.windDownAfter(f.epoch, -k.dissent()[len(k.dissent())/2], k.witnesses)
			k.judging = false
			return true
		}
	}
	return false
}

// fleetOrigin returns windDown's origin, by the vouched peers for which the clock is off in the direction of ahead.
// It returns zero if there are none, or if a confirmed write is in the wrong epoch by their time, as on a machine that has stood still.
func (n *Node) fleetOrigin(ahead time.Duration, replies []witness) time.Duration {
	var origins []time.Duration
	for _, w := range replies {
		if w.vouched && !w.agrees && w.ahead < 0 == (ahead > 0) {
			origins = append(origins, w.origin)
		}
	}
	if len(origins) == 0 {
		return 0
	}
	slices.Sort(origins)
	origin := origins[len(origins)/2]
	if slices.ContainsFunc(n.calendar.flights, func(f *flight) bool {
		return f.confirmed && (origin+f.firstWrite < n.epochs.Open(f.epoch)-misdatedBy || origin+f.lastWrite > n.epochs.Close(f.epoch)+misdatedBy)
	}) {
		return 0
	}
	return origin
}

// borrowTime makes the node go by the fleet's time, if it is winding down and its clock is about to put it out of earshot.
func (n *Node) borrowTime() {
	w := &n.time.winding
	if w.origin == 0 || w.borrowed || (n.machine.Wall-n.machine.Oscillator()-w.origin).Abs() <= leaveClockAt {
		return
	}
	w.borrowed, n.link.Vouched = true, false
	n.now = w.timeAt(n.machine)
}

// stepWindDown puts the node out when it is time, and until then returns when that is.
func (n *Node) stepWindDown() time.Duration {
	k, w := &n.time, n.time.winding
	if w.last == 0 {
		return clock.Never
	}
	n.borrowTime()
	until := n.epochs.Close(w.last) + n.cfg.Epoch*settledPercent/100
	if k.winding.borrowed && k.counted < w.last { // Its parents may be among those that have just sat out.
		until = max(until, n.lastTotalAt(w.last))
	}
	if n.now.Wall < until {
		return n.now.MonoAt(until)
	}
	if k.winding.borrowed {
		k.witnesses = nil // They spoke of the borrowed time.
	}
	for _, reply := range w.replies[:min(len(w.replies), maxWitnesses)] {
		k.take(reply)
	}
	k.doubtedAt = w.foundAt
	n.blameClock(true)
	return n.now.Mono
}
