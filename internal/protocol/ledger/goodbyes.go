package ledger

import (
	"slices"

	"peerstat/internal/base/ident"
	"peerstat/internal/figures/roll"
	"peerstat/internal/protocol/member"
)

// An epoch's filter of the nodes that stopped or left holds others by chance. One of those that crashes would pass for one that
// went on purpose, and get a second place when it is back. A node that has heard all the epoch's goodbyes knows better.

// maxGoodbyes bounds those that are kept. Only a node's neighbours and its peers in the tree send it one.
const maxGoodbyes = 64

// witnesses is how many neighbours a node asks in an epoch, if it has missed goodbyes.
const witnesses = 3

type goodbye struct {
	node roll.Key
	// epoch is the one that was open when it was heard.
	epoch   int64
	forGood bool
}

// goodbyes are the latest from the node's own region.
type goodbyes []goodbye

// farewells are the nodes that have said goodbye, by how they went.
type farewells struct{ stoppers, leavers roll.Roll }

// Goodbye takes a peer's word that it stops, or that it leaves for good.
func (s *Sync) Goodbye(id ident.ID, forGood bool) {
	if id.Region == s.link.Self().ID.Region {
		kept := s.goodbyes[max(len(s.goodbyes)+1-maxGoodbyes, 0):]
		s.goodbyes = append(kept, goodbye{roll.KeyOf(id, true), s.epochs.At(s.now.Wall), forGood})
	}
}

// of returns the nodes whose last epoch may be the given one. A stop can last into the next.
func (g goodbyes) of(epoch int64) farewells {
	var stoppers, leavers []roll.Key
	for _, said := range g {
		switch {
		case said.epoch != epoch && said.epoch != epoch+1:
		case said.forGood:
			leavers = append(leavers, said.node)
		default:
			stoppers = append(stoppers, said.node)
		}
	}
	return farewells{roll.Of(stoppers...), roll.Of(leavers...)}
}

// askWhoWent asks neighbours for their accounts, if the node's own cannot tell the nodes that have lately gone silent from those that went on purpose.
func (s *Sync) askWhoWent(r *row) {
	mixed := func(g absence) bool { return g.ended > 0 && g.epoch >= r.absences.epoch-doubtEpochs }
	if r.nodes > 2*member.Neighbours || s.link.Strained() || !slices.ContainsFunc(r.absences.groups, mixed) {
		return
	}
	self := s.link.Self().ID
	for _, c := range s.contacts.Nearest(self.Prefix(ident.RegionDepth), ident.Mix(self.Node, uint64(s.closed), 0), witnesses) {
		s.send(c.Peer, s.message(note{reply: true, asks: true}))
	}
}

// narrowed returns those of a filter's nodes that have said goodbye, if they are as many as went, and otherwise all.
func narrowed(held, said roll.Roll, went int) roll.Roll {
	if both := held.Both(said); len(both) >= went {
		return both
	}
	return held
}
