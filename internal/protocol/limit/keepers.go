package limit

// This file keeps a ledger on several nodes where few have limits. Otherwise it is only on those and on their paths to the root,
// which is a single node if the root alone has limits.

import (
	"slices"

	"peerstat/internal/protocol/link"
)

// minKeepers is how many nodes besides the root are to have the ledger.
const minKeepers = 2

// keeper is a peer that a root has reported to, so that it fetches the ledger and takes part in the next rounds.
type keeper struct {
	link.Peer
	last *link.Transfer
}

// takesPart reports whether the node is in this round. One with no limits is if a peer has reported to it, and with a ledger
// for as long after that as a list lasts. So the next root hears of the ledger, whatever has become of this one.
func (s *Service) takesPart() bool {
	return s.version != 0 || len(s.down.children) > 0 || s.open <= s.up.calledIn+staleEpochs && s.gate.Ledger.hasShared()
}

// callKeepers is for a root that has made its list. It keeps to the same peers for as long as they answer.
func (s *Service) callKeepers() {
	u := &s.up
	if len(s.down.children) >= minKeepers || !s.gate.Ledger.hasShared() {
		return
	}
	u.keepers = slices.DeleteFunc(u.keepers, func(k keeper) bool { return !k.last.Acked() })
	for try := 0; len(u.keepers) < minKeepers && try < 4*minKeepers; try++ {
		if peer, ok := s.Contact(); ok && !slices.ContainsFunc(u.keepers, func(k keeper) bool { return k.Is(peer) }) {
			u.keepers = append(u.keepers, keeper{Peer: peer})
		}
	}
	for i := range u.keepers {
		s.flush(u.keepers[i].Peer)
		u.keepers[i].last = u.deliveries[len(u.deliveries)-1].Transfer
	}
}
