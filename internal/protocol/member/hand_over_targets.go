package member

import (
	"cmp"
	"slices"

	"peerstat/internal/protocol/link"
)

// HandOverTargets is how many peers take each summary of a node that stops.
const HandOverTargets = 3

// HandOverTargets returns the first of Successors, to which any process of this name turns.
func (t *Table) HandOverTargets() []link.Peer {
	live := t.Successors()
	return live[:min(len(live), HandOverTargets)]
}

// Successors returns the live contacts in the order in which a node that stops turns to them. The nearest come first,
// since they share its parents. After those every other one is abroad, since a whole region may be stopping.
func (t *Table) Successors() []link.Peer {
	var home, far []link.Peer
	for _, c := range slices.Concat(t.Home(), t.Far()) {
		if !c.Down && c.ID.Region == t.self.Region {
			home = append(home, c.Peer)
		} else if !c.Down {
			far = append(far, c.Peer)
		}
	}
	slices.SortFunc(far, func(a, b link.Peer) int { return cmp.Compare(a.ID.Node^t.self.Node, b.ID.Node^t.self.Node) })
	nearest := min(HandOverTargets, len(home))
	peers, home := slices.Clone(home[:nearest]), home[nearest:]
	for i := range max(len(home), len(far)) {
		peers = append(append(peers, far[min(i, len(far)):min(i+1, len(far))]...), home[min(i, len(home)):min(i+1, len(home))]...)
	}
	return peers
}
