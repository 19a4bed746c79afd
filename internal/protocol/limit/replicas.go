package limit

// This file keeps a ledger on several nodes where few have limits. Otherwise it is only on those and on their paths to the root,
// which is a single node if the root alone has limits.

import (
	"slices"

	"peerstat/internal/protocol/link"
)

// minReplicas is how many nodes besides the root are to have the ledger.
const minReplicas = 2

// replica is a peer that a root has reported to, so that it fetches the ledger and takes part in the next rounds.
type replica struct {
	link.Peer
	last *link.Transfer
}

// takesPart reports whether the node is in this round. One with no limits is if a peer has reported to it, and with a ledger
// for as long after that as a list lasts. So the next root hears of the ledger, whatever has become of this one.
func (s *Service) takesPart() bool {
	return s.version != 0 || len(s.down.children) > 0 || s.open <= s.up.calledIn+staleEpochs && s.gate.Ledger.hasShared()
}

// callReplicas is for a root that has made its list. It keeps to the same peers for as long as they answer.
func (s *Service) callReplicas() {
	u := &s.up
	if len(s.down.children) >= minReplicas || !s.gate.Ledger.hasShared() {
		return
	}
	u.replicas = slices.DeleteFunc(u.replicas, func(k replica) bool { return !k.last.Acked() })
	for try := 0; len(u.replicas) < minReplicas && try < 4*minReplicas; try++ {
		if peer, ok := s.Contact(); ok && !slices.ContainsFunc(u.replicas, func(k replica) bool { return k.Is(peer) }) {
			u.replicas = append(u.replicas, replica{Peer: peer})
		}
	}
	for i := range u.replicas {
		s.flush(u.replicas[i].Peer)
		u.replicas[i].last = u.deliveries[len(u.deliveries)-1].Transfer
	}
}
