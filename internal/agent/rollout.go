package agent

import (
	"slices"

	"peerstat/internal/base/clock"
	"peerstat/internal/protocol/node"
)

// AwaitsRollout reports whether the node hears agents with its key and another epoch length or datagram format.
func (a *Agent) AwaitsRollout() (awaits bool) {
	a.drive(func(now clock.Time) {
		_, otherFormat := a.node.Stranger(now)
		otherLength := slices.ContainsFunc(a.node.Status(now).Problems, func(p node.Problem) bool { return p.Code == node.ProblemEpochLength })
		awaits = otherFormat || otherLength
	})
	return awaits
}
