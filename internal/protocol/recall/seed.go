package recall

import (
	"slices"
	"time"

	"peerstat/internal/base/ident"
	"peerstat/internal/figures/total"
	"peerstat/internal/protocol/engine"
	"peerstat/internal/protocol/link"
)

// This file takes a lane's regions from its root to their replicas. The root and its deputy are the busiest nodes,
// and stay so for many epochs. So the root has a neighbour, the courier, collect the shares from the children that
// brought them (collect.go). The courier gives one copy to one replica, which gives it to the rest.

// The courier is so many places behind the root in the lot. It carries little, and a search around the root finds it.
const courierRank = 3

// A record of over mostForCourier pieces has none, since to copy it at once would hold up the total.
const mostForCourier = 1024

// In case the courier fails, a headline's root and deputy also turn to a replica, after backstop times as long.
const backstop = 3

// courier is the peer that took the last of an epoch's regions from this node.
type courier struct {
	link.Peer
	epoch int64
}

// Rooted is engine.Host's.
func (sv *Service) Rooted(b engine.Breakdown) {
	r := &record{key: key{epoch: b.Epoch, lane: b.Lane, form: Regions, version: b.Fingerprint}, pieces: b.Shares}
	if b.OfZone {
		r.form = Zone
	}
	if len(r.pieces) > maxPieces || r.size() > maxRecordBytes {
		return
	}
	if held := sv.store.records[r.key]; held != nil && held.tier != cached {
		return
	}
	r = sv.hold(r.key, r.pieces, nil)
	r.sources = b.Sources
	if b.Lane != engine.Headline || len(r.pieces) > mostForCourier {
		sv.seedAfter(r, 1, func() {})
		return
	}
	if b.Made {
		sv.After(0, func() { sv.mirror(r) })
	}
	sv.seedAfter(r, backstop, func() { r.relieved = true })
}

// mirror has a courier copy what it lacks of a record, so that this node may fail. If the region has none,
// the nearest node abroad stands in. One that took an earlier version goes first, since it lacks least.
// If none takes it, the root does the courier's work.
func (sv *Service) mirror(r *record) {
	point := treeOf(r.key).Point(sv.Self.ID.Region)
	if r.form == Zone {
		point = r.pointIn(sv.Self.ID.Region) // One region may carry every zone.
	}
	home := sv.Contacts.Nearest(sv.Self.ID.Prefix(ident.RegionDepth), point, courierRank)
	slices.Reverse(home)
	var best []link.Peer
	if sv.placing.courier.epoch == r.epoch {
		best = append(best, sv.placing.courier.Peer)
	}
	for _, p := range atMost(append(contactPeers(home), sv.nearestAbroad()...), passTries) {
		if !slices.Contains(best, p) {
			best = append(best, p)
		}
	}
	sv.offerInTurn(r, best, mirroring, func(taken bool) {
		if !taken {
			sv.seedAfter(r, 1, func() { r.relieved = true })
		}
	})
}

// seedAfter seeds a record once it has stood for so many waits, unless a revision overtakes it first.
func (sv *Service) seedAfter(r *record, waits time.Duration, taken func()) {
	r.rooted = true
	sv.later(r, waits*min(placeAfter, sv.Epochs.Length/4), func() { sv.seed(r, taken) })
}

// Revised is engine.Host's. A node that has taken over as root has only the shares that it added, so it fetches the rest.
// Those may be on their way from a root that has stopped, so it tries for as long as the epoch lasts. A stop waits for a try.
func (sv *Service) Revised(onto *total.Total, fingerprint uint64, added [][]byte) {
	var try func()
	try = func() {
		if sv.store.records[key{epoch: onto.Epoch, version: fingerprint}] != nil {
			return
		}
		sv.handing++
		sv.fetchRecord(Query{Total: onto, Version: onto.Fingerprint}, func(earlier [][]byte, err error) {
			sv.handing--
			if err == nil {
				sv.Rooted(engine.Breakdown{Epoch: onto.Epoch, Fingerprint: fingerprint, Shares: byRegion(slices.Concat(earlier, added)), Made: true})
			} else if onto.Epoch > sv.ended {
				sv.After(placeAfter, try)
			}
		})
	}
	sv.After(0, try)
}

// heavyRegions is the bytes of regions that would hold up a shard's layers.
const heavyRegions = 256 << 10

// seed offers a record to its replicas in turn, and calls taken once one of them has it. For two fifths of an epoch a strained root
// keeps a shard's heavy regions, where reads also look: they are far larger than the layers that its readers are waiting for.
func (sv *Service) seed(r *record, taken func()) {
	sv.renewSites(r)
	sv.seedAt(r, r.sites, taken)
}

func (sv *Service) seedAt(r *record, sites []site, taken func()) {
	if len(sites) == 0 || !sv.current(r) {
		return
	}
	if wait := sv.Epochs.Close(r.epoch) + sv.Epochs.Length*2/5 - sv.Now.Wall; wait > 0 && r.lane != engine.Headline && r.size() > heavyRegions && sv.Link.Strained() {
		sv.later(r, wait, func() { sv.seedAt(r, sites, taken) })
		return
	}
	w := sv.walkTo(sites[0], r)
	w.done = func(replicas []*candidate) {
		others := slices.DeleteFunc(peersOf(replicas), func(p link.Peer) bool { return p == sv.Self })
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

// Entrust sees to it that the replicas have the layers of a shard whose root this node is, without becoming one of them.
func (sv *Service) Entrust(q Query, layers [][]byte) {
	r := sv.hold(q.key(), layers, sv.sitesOf(q.Total, q.key()))
	r.rooted = true
	sv.later(r, min(placeAfter, sv.Epochs.Length/4), func() { sv.release(r) })
}

// release makes sure at the deadline that the replicas have a root's record. Unless it is one of them, it then keeps it only as a reader would.
func (sv *Service) release(r *record) {
	letGo := func() {
		if sv.current(r) && r.rooted && len(r.partners) == 0 {
			sv.store.remove(r)
			sv.cache(r.key, r.pieces)
		}
	}
	if r.relieved {
		letGo()
	} else {
		sv.seed(r, letGo)
	}
}
