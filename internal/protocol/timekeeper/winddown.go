package timekeeper

import (
	"slices"
	"time"

	"peerstat/internal/base/clock"
	"peerstat/internal/protocol/engine"
)

// A node that finds its clock off sits out only once the writes that it has confirmed are in their total. A clock that runs on
// would put it out of earshot before that. It then goes by the time that its peers told it, kept on the machine's oscillator.

const (
	// A node that is winding down leaves its clock once that is off by leaveClockAt, just before peers stop hearing it.
	leaveClockAt = 700 * time.Millisecond
	// Writes that the fleet's time puts over misdatedBy outside their epoch are not delivered. No clock that peers hear is further ahead.
	misdatedBy = 750 * time.Millisecond
	// Writes are in their total inTotalPercent of an epoch after its close, which is past the last call.
	inTotalPercent = 65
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

// Refuses reports whether the node takes no readings for an epoch. Feeders go by the machine's clock, so with borrowed time it takes none.
func (k *Keeper) Refuses(epoch int64) bool {
	return k.winding.borrowed || k.winding.last > 0 && epoch > k.winding.last
}

// FoundAhead returns how far ahead the clock was found, while the node Refuses readings.
func (k *Keeper) FoundAhead() time.Duration { return k.winding.ahead }

// Borrowed reports whether the node goes by its peers' time, until its confirmed writes are in their totals.
func (k *Keeper) Borrowed() bool { return k.winding.borrowed }

// TimeAt returns the time that the node goes by at a reading of the machine's clocks.
func (k *Keeper) TimeAt(now clock.Time) clock.Time {
	if w := &k.winding; w.borrowed {
		now.Wall = w.origin + now.Oscillator()
	}
	return now
}

// windsDownFirst acts on a poll that goes against a clock which has left the median, and reports whether the node is to finish its epochs first.
func (k *Keeper) windsDownFirst() bool {
	origin := k.fleetOrigin()
	if k.off || k.skew().Abs() < Limit/2 || origin == 0 {
		return false
	}
	if against := k.dissent(); k.winding.last == 0 {
		k.winding = windDown{last: k.host.Open(), ahead: -against[len(against)/2], foundAt: k.now.Mono, replies: slices.Clone(k.witnesses), origin: origin}
	}
	k.judging = false
	return true
}

// fleetOrigin returns windDown's origin, by the vouched peers for which the clock is off in the direction of its skew.
// It returns zero if there are none, or if a confirmed write is in the wrong epoch by their time, as on a machine that has stood still.
func (k *Keeper) fleetOrigin() time.Duration {
	var origins []time.Duration
	for _, w := range k.witnesses {
		if w.vouched && !w.agrees && w.ahead < 0 == (k.skew() > 0) {
			origins = append(origins, w.origin)
		}
	}
	if len(origins) == 0 {
		return 0
	}
	slices.Sort(origins)
	origin := origins[len(origins)/2]
	if slices.ContainsFunc(k.host.Writes(), func(w Writes) bool {
		return origin+w.First < k.host.Epochs.Open(w.Epoch)-misdatedBy || origin+w.Last > k.host.Epochs.Close(w.Epoch)+misdatedBy
	}) {
		return 0
	}
	return origin
}

// borrowTime makes the node go by the fleet's time, if it is winding down and its clock is about to put it out of earshot.
func (k *Keeper) borrowTime() {
	w := &k.winding
	if w.origin == 0 || w.borrowed || (k.machine.Wall-k.machine.Oscillator()-w.origin).Abs() <= leaveClockAt {
		return
	}
	w.borrowed, k.host.Link.Vouched = true, false
	*k.now = k.TimeAt(k.machine)
}

// stepWindDown puts the node out when it is time, and until then returns when that is.
func (k *Keeper) stepWindDown() time.Duration {
	w := k.winding
	if w.last == 0 {
		return clock.Never
	}
	k.borrowTime()
	until := k.host.Epochs.Close(w.last) + k.host.Epochs.Length*inTotalPercent/100
	if k.winding.borrowed && k.counted < w.last { // Its parents may be among those that have just sat out.
		until = max(until, engine.LastTotalAt(k.host.Epochs, w.last))
	}
	if k.now.Wall < until {
		return k.now.MonoAt(until)
	}
	if k.winding.borrowed {
		k.witnesses = nil // They spoke of the borrowed time.
	}
	for _, reply := range w.replies {
		k.take(reply)
	}
	k.doubtedAt = w.foundAt
	k.blameClock(true)
	return k.now.Mono
}
