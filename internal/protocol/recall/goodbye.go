package recall

import (
	"slices"

	"peerstat/internal/base/ident"
	"peerstat/internal/protocol/link"
	"peerstat/internal/protocol/member"
)

// A node that stops leaves the names that it has with heirs of its neighbours, of whom it tries at most heirTries.
const heirs, heirTries = 2, 2 * member.Neighbours

// sayGoodbye tells the watchers. The nodes that are gone cannot register again, so it also leaves
// their names and its own with nodes that stay: at home, or if none does, where far watchers would be.
func (sv *Service) sayGoodbye(forGood bool) {
	self := sv.asWatched(stopped)
	if forGood {
		self.gone = left
	}
	for _, o := range sv.watch.watchers {
		sv.ask(o.Peer, opRegister, sv.appendWatched(self), hasty, patience, sv.awaited())
	}
	names := append(slices.Clone(atMost(sv.watch.watching, maxWatched-1)), self)
	near := sv.Contacts.Nearest(sv.Self.ID.Prefix(ident.RegionDepth), sv.Self.ID.Node, heirTries)
	peers := make([]link.Peer, len(near))
	for i, c := range near {
		peers[i] = c.Peer
	}
	finished := sv.awaited()
	sv.bequeath(names, peers, heirs, func(taken bool) {
		if !taken {
			sv.bequeathAbroad(names)
		}
		finished(reply{})
	})
}

// bequeath offers names to some of the peers, and then to twice as many of the rest, until one has taken them.
func (sv *Service) bequeath(names []*watched, peers []link.Peer, atOnce int, done func(taken bool)) {
	if len(peers) == 0 {
		done(false)
		return
	}
	asked, taken := atMost(peers, atOnce), false
	all := newGroup(func() {
		if taken {
			done(true)
		} else {
			sv.bequeath(names, peers[len(asked):], 2*atOnce, done)
		}
	})
	for _, p := range asked {
		all.add()
		sv.ask(p, opRegister, sv.appendWatched(names...), hasty, patience, func(r reply) {
			taken = taken || r.ok()
			all.finish()
		})
	}
	all.finish()
}

// bequeathAbroad leaves each region's names where its far watchers would be. Those few nodes
// have room for only so many, so when a larger region goes, only a share of its nodes turn to them.
func (sv *Service) bequeathAbroad(names []*watched) {
	if size := sv.Ledger.Expected(sv.Region); size > maxWatched && sv.Self.ID.Node%uint64(size) >= maxWatched {
		return
	}
	for _, region := range sv.Ledger.RegionNames() {
		id := ident.RegionOf(region)
		theirs := slices.DeleteFunc(slices.Clone(names), func(d *watched) bool { return d.ID.Region != id })
		if len(theirs) == 0 {
			continue
		}
		for _, host := range atMost(sv.hostPoints(region), sv.farCount()+1) {
			finished := sv.awaited()
			sv.walk(&walk{target: host, want: heirs, until: sv.Now.Mono + patience, done: func(nearest []*candidate) {
				sv.bequeath(theirs, peersOf(nearest), heirs, func(bool) { finished(reply{}) })
			}})
		}
	}
}
