package timekeeper

import "slices"

// After a step a peer must agree with the clock, and the last node alive has none to ask. But a clock that
// comes back to a time that peers had confirmed is as good as one that never left it.

// noteStep runs before a step is acted on, and keeps the time that it leaves if there was no doubt of that.
func (k *Keeper) noteStep() {
	switch {
	case !k.confirmed:
		k.doubtLeft()
	case k.off, k.winding.last > 0, k.Challenged(), k.Adrift(), len(k.dissent()) > 0:
		k.left = anchor{}
	default:
		k.left = anchor{Time: *k.now}
	}
}

// doubtLeft forgets the time that the clock has left, if any peer has since shown another.
func (k *Keeper) doubtLeft() {
	origin := k.left.Wall - k.left.Oscillator()
	if slices.ContainsFunc(k.witnesses, func(w witness) bool { return (w.origin - origin).Abs() > Limit }) {
		k.left = anchor{}
	}
}

// resumeTime runs after a step, and confirms a clock that is back.
func (k *Keeper) resumeTime() {
	k.confirmed = k.left != anchor{} && k.left.drift(*k.now).Abs() <= Limit/2 && !k.Adrift()
}
