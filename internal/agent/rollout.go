package agent

import (
	"slices"

	"peerstat/internal/base/clock"
	"peerstat/internal/figures/total"
	"peerstat/internal/protocol/node"
)

// LetsRolloutGoOn reports whether the next agents may be replaced. Being counted is not enough: agents with a wrong key,
// --network or --epoch count each other. So the node's fleet must have over half as many nodes as --join names.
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
	status, t := a.node.Status(now), a.node.Latest(now).Total
	if !status.Ready || t == nil || t.Expected == 1 && len(a.unresolved) > 0 {
		return false
	}
	// Saved state outlasts a change of --epoch, so the node may expect peers that can never count it.
	hearsOtherLength := slices.ContainsFunc(status.Problems, func(p node.Problem) bool { return p.Code == node.ProblemEpochLength })
	seeds := a.joinable - a.node.SeedAliases()
	return total.Majority(t.Counted, seeds) || total.Majority(t.Expected, seeds) && !hearsOtherLength
}
