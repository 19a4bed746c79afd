package agent

import (
	"peerstat/internal/base/clock"
	"peerstat/internal/figures/total"
)

// LetsRolloutGoOn reports whether the next agents may be replaced. Being counted is not enough: agents with a wrong key,
// --network or --epoch count each other. So the node's fleet must have over half as many nodes as --join has addresses.
// An agent of a new datagram format is counted only once others have been replaced too, so it need only hear them.
func (a *Agent) LetsRolloutGoOn() (lets bool) {
	a.drive(func(now clock.Time) {
		if !a.isInFleet && len(a.unresolved) == 0 && a.node.Status(now).Ready {
			t := a.node.Latest(now).Total
			a.isInFleet = t != nil && total.Majority(t.Expected, a.joinable)
		}
		_, hearsOtherFormat := a.node.Stranger(now)
		lets = a.isInFleet || hearsOtherFormat
	})
	return lets
}
