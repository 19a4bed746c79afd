package recall

import (
	"cmp"
	"slices"
	"time"

	"peerstat/internal/base/ident"
	"peerstat/internal/figures/summary"
	"peerstat/internal/figures/total"
	"peerstat/internal/protocol/engine"
	"peerstat/internal/protocol/link"
	"peerstat/internal/protocol/member"
)

// This file takes a lane's regions from its root to their holders. The root and its deputy are the busiest nodes,
// and stay so for many epochs. So the deputy gives one copy to one holder, which gives it to the rest.

// The deputy is offered a headline's regions mirrorAfter they were put together. By then it has mostly done so itself.
const mirrorAfter = 20 * time.Millisecond

// Rooted is engine.Host's.
func (sv *Service) Rooted(epoch int64, lane engine.Lane, fingerprint uint64, shares [][]byte) {
	r := &record{key: key{epoch: epoch, lane: lane, form: Regions, version: fingerprint}, pieces: shares}
	if len(shares) > maxPieces || r.size() > maxRecordBytes {
		return
	}
	r = sv.hold(r.key, shares, nil)
	if !r.rooted && lane == engine.Headline {
		sv.After(mirrorAfter, func() { sv.mirror(r) })
	}
	sv.seedSoon(r)
}

// mirror has the best other node of the region copy what it lacks of a record, so that this one may fail.
// If there is none, the nearest node abroad stands in.
func (sv *Service) mirror(r *record) {
	home := sv.Contacts.Nearest(sv.Self.ID.Prefix(ident.RegionDepth), treeOf(r.key).Point(sv.Self.ID.Region), passTries)
	abroad := slices.DeleteFunc(slices.Clone(sv.Contacts.Far()), func(c member.Contact) bool { return c.Down })
	slices.SortStableFunc(abroad, func(a, b member.Contact) int { return cmp.Compare(sv.Link.Timeout(a.Peer), sv.Link.Timeout(b.Peer)) })
	var best []link.Peer
	for _, c := range atMost(slices.Concat(home, abroad), passTries) {
		best = append(best, c.Peer)
	}
	sv.offerInTurn(r, best, mirroring, func(bool) {})
}

// seedSoon seeds a record unless a revision overtakes it first. The root lets its deputy go first, and then finds the holder served.
func (sv *Service) seedSoon(r *record) {
	if r.rooted {
		return
	}
	r.rooted = true
	if sv.retiring {
		sv.place(r)
		return
	}
	wait := min(placeAfter, sv.Epochs.Length/4)
	if r.lane == engine.Headline && len(sv.nearer(treeOf(r.key).Point(sv.Self.ID.Region), 1)) == 0 {
		wait *= 2
	}
	sv.After(wait, func() { sv.seed(r, func() {}) })
}

// Revised is engine.Host's. A node that has taken over as root has only the shares that it added, so it fetches the rest.
func (sv *Service) Revised(onto *total.Total, fingerprint uint64, added [][]byte) {
	sv.After(0, func() {
		if sv.store.records[key{epoch: onto.Epoch, version: fingerprint}] != nil {
			return
		}
		sv.Fetch(Query{Total: onto, Version: onto.Fingerprint}, func(earlier [][]byte, err error) {
			if err == nil {
				sv.Rooted(onto.Epoch, engine.Headline, fingerprint, byRegion(slices.Concat(earlier, added)))
			}
		})
	})
}

// byRegion sorts checked shares by region.
func byRegion(shares [][]byte) [][]byte {
	regionOf := func(share []byte) uint32 {
		head, _ := summary.DecodeHead(share)
		return head.Prefix.First().Region
	}
	slices.SortStableFunc(shares, func(a, b []byte) int { return cmp.Compare(regionOf(a), regionOf(b)) })
	return shares
}

// seed offers a record to its holders in turn, and calls taken once one of them has it.
func (sv *Service) seed(r *record, taken func()) {
	sv.renewSites(r)
	sv.seedAt(r, r.sites, taken)
}

func (sv *Service) seedAt(r *record, sites []site, taken func()) {
	if len(sites) == 0 || !sv.current(r) {
		return
	}
	w := sv.walkTo(sites[0], r)
	w.done = func(holders []*candidate) {
		others := slices.DeleteFunc(peersOf(holders), func(p link.Peer) bool { return p == sv.Self })
		sv.offerInTurn(r, others, seeding, func(ok bool) {
			if ok {
				taken()
			} else {
				sv.seedAt(r, sites[1:], taken)
			}
		})
	}
	sv.walk(w)
}

// offerInTurn offers a record to one peer after another, until one takes it or it is overtaken.
func (sv *Service) offerInTurn(r *record, peers []link.Peer, why purpose, done func(taken bool)) {
	if len(peers) == 0 || !sv.current(r) {
		done(false)
		return
	}
	sv.offer(r, peers[0], why, func(taken bool) {
		if taken {
			done(true)
		} else {
			sv.offerInTurn(r, peers[1:], why, done)
		}
	})
}

// Entrust sees to it that the holders have the layers of a stripe whose root this node is, without becoming one of them.
func (sv *Service) Entrust(q Query, layers [][]byte) {
	r := sv.hold(q.key(), layers, sitesOf(q.Total, q.key()))
	r.rooted = true
	if sv.retiring {
		sv.place(r)
	} else {
		sv.After(min(placeAfter, sv.Epochs.Length/4), func() { sv.release(r) })
	}
}

// release makes sure at the deadline that the holders have a root's record. Unless it is one of them, it then keeps it only as a reader would.
func (sv *Service) release(r *record) {
	sv.seed(r, func() {
		if sv.current(r) && len(r.partners) == 0 {
			sv.store.remove(r)
			sv.cache(r.key, r.pieces)
		}
	})
}
