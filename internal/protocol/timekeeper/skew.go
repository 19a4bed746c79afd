package timekeeper

import (
	"slices"
	"time"

	"peerstat/internal/base/clock"
	"peerstat/internal/figures/summary"
	"peerstat/internal/figures/total"
)

// A clock that creeps away stays in every majority's total until datagrams no longer pass, so the totals count the clocks.
// Each node learns its offset from the maker of one total, and reports it in its summary for the next. That total gives the median.

// A clock whose skew is over half the Limit asks the time whenever it has moved by another pollEvery.
const pollEvery = 100 * time.Millisecond

// offset is how far the machine's clock was ahead of some other at a moment.
type offset struct {
	ahead time.Duration
	when  anchor
}

// at adds what the clock has been seen to move since.
func (o offset) at(now clock.Time) time.Duration { return o.ahead + o.when.drift(now) }

// standing is the clock's place among the fleet's.
type standing struct {
	// maker is its offset from the maker of the last majority's total, and median that from the fleet's median.
	maker, median offset
	// reported is what the node's summary of reportedEpoch said.
	reported      offset
	reportedEpoch int64
	// polledSkew is the skew at the last poll.
	polledSkew time.Duration
}

// Report returns the count of this clock for the node's summary of an epoch.
func (k *Keeper) Report(epoch int64) summary.Clocks {
	if k.counted == 0 { // It may have had the last total while it sat out.
		k.maker = offset{ahead: k.host.AheadOfMaker(epoch - 1)}
	}
	k.reported, k.reportedEpoch = offset{k.maker.at(k.machine), anchor{Time: k.machine}}, epoch
	return summary.ClockOf(k.reported.ahead)
}

// noteClocks takes a majority's total that counts the node, and is no older than the last.
func (k *Keeper) noteClocks(t *total.Total) {
	k.maker = offset{k.host.AheadOfMaker(t.Epoch), anchor{Time: *k.now}}
	if t.Epoch == k.reportedEpoch {
		low, high := t.Clocks.Median(t.Counted)
		k.median = k.reported
		k.median.ahead -= min(max(k.reported.ahead, low), high)
	} else if t.Epoch > k.counted {
		k.median.when = k.maker.when
	}
}

// skew returns how far the clock is ahead of the fleet's median, if that has not moved since the last total.
func (k *Keeper) skew() time.Duration { return k.median.at(k.machine) }

// isSkewed reports whether the clock is too far from the median to be vouched for. Only peers that disagree with it put it out.
func (k *Keeper) isSkewed() bool { return k.skew().Abs() > Limit }

// isMoving reports whether the clock has moved since the last total, and may soon be out of earshot.
func (k *Keeper) isMoving() bool {
	return k.skew().Abs() > Limit/2 && k.median.when.drift(k.machine).Abs() > pollEvery
}

// outdatePoll makes the next poll due if the clock has moved since the last. Peers that agreed then vouch for it no more, and later are forgotten.
func (k *Keeper) outdatePoll() {
	if (k.skew() - k.polledSkew).Abs() <= pollEvery {
		return
	}
	k.witnesses, k.gap = slices.DeleteFunc(k.witnesses, func(w witness) bool { return w.agrees && !w.vouched }), 0
	for i, w := range k.witnesses {
		k.witnesses[i].vouched = w.vouched && !w.agrees
	}
}

// MayMisdate reports whether the clock has left the median so that, by a peer's time, a write would be over Limit outside the open epoch.
func (k *Keeper) MayMisdate(now clock.Time) bool {
	skew, open := k.median.at(now), k.host.Open()
	misdates := func(origin time.Duration) bool {
		theirs := origin + now.Oscillator()
		return skew > Limit/2 && theirs < k.host.Epochs.Open(open)-Limit || skew < -Limit/2 && theirs > k.host.Epochs.Close(open)+Limit
	}
	return k.winding.origin != 0 && misdates(k.winding.origin) || slices.ContainsFunc(k.witnesses, func(w witness) bool {
		return (w.agrees || w.vouched) && w.ahead.Abs() <= runsAwayBy && misdates(w.origin)
	})
}
