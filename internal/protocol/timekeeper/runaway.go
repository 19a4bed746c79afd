package timekeeper

import (
	"slices"
	"time"

	"peerstat/internal/base/clock"
)

// NTP can slew a clock out of earshot between two closes, when no acknowledgement measures it. So a clock that is seen to move keeps asking the time.

const (
	// A clock that has lately moved is surveyed afresh each time it moves by another surveyEvery.
	surveyEvery = 150 * time.Millisecond
	// The replies of the last two such surveys say which epoch is open, for up to verdictLasts.
	datingSpan = 2 * surveyEvery
)

// runaway is what the node knows of a clock that keeps moving.
type runaway struct {
	// surveyed is how far it had moved when the last survey for that began.
	surveyed time.Duration
	// replies are the latest that agreed or were vouched for, newest last.
	replies []witness
}

func (r *runaway) note(reply witness) {
	r.replies = slices.DeleteFunc(r.replies, func(w witness) bool {
		movedSince := reply.origin - reply.ahead - (w.origin - w.ahead)
		return w.peer == reply.peer || movedSince.Abs() > datingSpan
	})
	// A vouched peer that is further off has stood still.
	if reply.agrees || reply.vouched && reply.ahead.Abs() <= runsAwayBy {
		r.replies = append(r.replies[max(len(r.replies)+1-maxWitnesses, 0):], reply)
	}
}

// stepRunaway ends a survey whose replies are out of date, and starts another.
func (k *Keeper) stepRunaway() {
	moved := k.movedBy()
	if moved == 0 || (moved-k.runaway.surveyed).Abs() < surveyEvery {
		return
	}
	k.runaway.surveyed = moved
	if ahead, off := k.moversVerdict(); off && len(k.creep.replies) >= firstReplies {
		k.windDownAfter(k.host.Open(), ahead, k.creep.replies)
		return
	}
	k.creep = creep{}
	k.creep.dispute(k.now.Mono)
}

// MayMisdate reports whether the clock has moved so that, by a peer's time, a write would be over Limit outside the open epoch.
func (k *Keeper) MayMisdate(now clock.Time) bool {
	moved, open := k.movedBy(), k.host.Open()
	misdates := func(origin time.Duration) bool {
		theirs := origin + now.Oscillator()
		return moved > 0 && theirs < k.host.Epochs.Open(open)-Limit || moved < 0 && theirs > k.host.Epochs.Close(open)+Limit
	}
	return k.winding.origin != 0 && misdates(k.winding.origin) ||
		slices.ContainsFunc(k.runaway.replies, func(w witness) bool { return now.Mono < w.at+verdictLasts && misdates(w.origin) })
}
