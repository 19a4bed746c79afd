package timekeeper

import (
	"time"

	"peerstat/internal/base/clock"
)

// VouchEpochs and anchorLasts together are how long a majority's total vouches for a clock. After that, a majority that has stepped prevails.
const VouchEpochs, anchorLasts = 3, 10 * time.Second

// An oscillator is off by at most one part in oscillatorError, which is also the most that NTP corrects for good.
const oscillatorError = 2000

// anchor is the last reading of the clocks that a majority vouched for, or else the first by which the process took part. It outlasts a step.
// Clocks that go wrong together and are cut off have no witness against them, but each has left its anchor.
type anchor struct {
	clock.Time
	vouched bool
}

// drift returns how far the wall clock has been stepped since the anchor, or slewed by more than any oscillator needs.
func (a anchor) drift(now clock.Time) time.Duration {
	if a == (anchor{}) {
		return 0
	}
	slewed, usual := now.Slewed-a.Slewed, (now.Mono-a.Mono)/oscillatorError
	return now.StepSince(a.Time) + slewed - min(max(slewed, -usual), usual)
}

// Drift returns how far the clock has been stepped or slewed from the time that the fleet vouched for, or that the node joined with.
func (k *Keeper) Drift() time.Duration { return k.anchor.drift(*k.now) }

// Adrift reports whether the clock has left the time that the fleet vouched for. Only a majority's total ends that.
func (k *Keeper) Adrift() bool { return k.Drift().Abs() > Limit }

// Astray reports whether the clock is adrift and nothing speaks for its new time. Peers on the same machine agree
// with it, and without a majority nobody can contradict it, so the node takes no readings and sits out.
func (k *Keeper) Astray() bool {
	seconded := k.seconded
	return k.Adrift() && (seconded == anchor{} || seconded.drift(*k.now).Abs() > Limit) && !k.host.Contacts.Alone()
}

// isSetRight reports whether a clock that no majority has ever vouched for has been stepped to the time of nodes that have kept theirs.
// A total that counts any node is of those, and this node, which sits out, is in it only if they hear it.
func (k *Keeper) isSetRight() bool {
	if k.anchor.vouched || !k.Adrift() || len(k.witnesses) == 0 || len(k.dissent()) > 0 {
		return false
	}
	return k.host.InTotal(k.steady)
}

// Second lets a node that is adrift be counted, so that a majority's total can vouch for it again.
func (k *Keeper) Second() {
	if k.Adrift() {
		k.seconded = anchor{Time: *k.now}
	}
}

// Vouched reports whether the node has lately been in a majority's total, by the time that its clock shows now, and near the median.
func (k *Keeper) Vouched() bool {
	lately := k.anchor.vouched && k.now.Mono < k.anchor.Mono+VouchEpochs*k.host.Epochs.Length+anchorLasts
	return lately && !k.off && !k.Adrift() && !k.isSkewed() && !k.winding.borrowed
}
