package agent

import (
	"peerstat/internal/base/clock"
	"peerstat/internal/figures/total"
)

// LetsRolloutGoOn reports whether the next agents may be replaced. Being counted is not enough: agents with a wrong key,
// --network or --epoch count each other, as do those behind a wrong firewall rule. So the node must be counted with over half of
// the nodes that it expects, and with over half as many as --join names.
// An agent of a new datagram format is counted only once others have been replaced too, so it need only hear them.
func (a *Agent) LetsRolloutGoOn() (lets bool) {
	a.drive(func(now clock.Time) {
		a.isInFleet = a.isInFleet || a.hasJoinedFleet(now) && !a.node.HoldsNamedWrites()
		_, hearsOtherFormat := a.node.Stranger(now)
		lets = a.isInFleet || hearsOtherFormat
	})
	return lets
}

// hasJoinedFleet's caller holds the mutex.
func (a *Agent) hasJoinedFleet(now clock.Time) bool {
	latest := a.node.Latest(now)
	t := latest.Total
	if !a.node.Status(now).Ready || t == nil || t.Expected == 1 && len(a.unresolved) > 0 {
		return false
	}
	return total.Majority(t.Counted, max(latest.Expected, a.joinable-a.node.SeedAliases()))
}
