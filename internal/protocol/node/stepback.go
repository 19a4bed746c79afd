package node

import "slices"

// After a step a peer must agree with the clock, and the last node alive has none to ask. But a clock that
// comes back to a time that peers had confirmed is as good as one that never left it.

// noteStep runs before a step is acted on, and keeps the time that it leaves if there was no doubt of that.
func (n *Node) noteStep() {
	k := &n.time
	switch {
	case !k.confirmed:
		n.doubtLeft()
	case k.off, k.winding.last > 0, n.challenged(), n.adrift(), len(k.dissent()) > 0:
		n.left = anchor{}
	default:
		n.left = anchor{Time: n.now}
	}
}

// doubtLeft forgets the time that the clock has left, if any peer has since shown another.
func (n *Node) doubtLeft() {
	origin := n.left.Wall - n.left.Oscillator()
	if slices.ContainsFunc(n.time.witnesses, func(w witness) bool { return (w.origin - origin).Abs() > clockLimit }) {
		n.left = anchor{}
	}
}

// resumeTime runs after a step, and confirms a clock that is back.
func (n *Node) resumeTime() {
	n.time.confirmed = n.left != anchor{} && n.left.drift(n.now).Abs() <= clockLimit/2 && !n.adrift()
}
