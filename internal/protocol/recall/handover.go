package recall

import (
	"cmp"
	"slices"
	"sync"

	"peerstat/internal/base/ident"
	"peerstat/internal/protocol/link"
)

// A node that stops has under two seconds, in which many others may be stopping too. So it does not look for
// a record's holders. It gives the record to a neighbour, which does that at leisure or passes it on in turn.

// A record is offered to at most successorsAtHome nodes of the region, and then to the nearest abroad.
const successorsAtHome = 8

// handOverRecords gives away every held record, the newest first.
// A stripe's regions are large and seldom read, so they go last, and not at all from a strained node.
func (sv *Service) handOverRecords() {
	var regions []*record
	sv.handing++
	rest := newGroup(func() {
		for _, r := range regions {
			sv.handOver(r, func() {})
		}
		sv.handing--
	})
	for _, r := range slices.Backward(sv.store.sorted()) {
		switch {
		case r.tier == cached || !sv.current(r):
		case r.finalTier() != stripeRegions:
			rest.add()
			sv.handOver(r, rest.finish)
		case !sv.Link.Strained():
			regions = append(regions, r)
		}
	}
	rest.finish()
}

// handOver offers a record to one successor after another, until one has it. One that is overdue may yet take it.
func (sv *Service) handOver(r *record, done func()) {
	sv.renewSites(r)
	sv.handOvers.Run(func(release func()) {
		peers, body := sv.successors(r), r.offer(leaving)
		open, taken := 0, false
		finish := sync.OnceFunc(func() {
			done()
			release()
		})
		var next func()
		next = func() {
			switch {
			case taken || len(peers) == 0 && open == 0:
				finish()
			case len(peers) > 0:
				replace := sync.OnceFunc(next)
				c := &call{op: opOffer, to: peers[0], temper: patient, until: sv.Now.Mono + patience, overdue: replace}
				c.done = func(re reply) {
					open, taken = open-1, taken || re.ok()
					replace()
					if taken || len(peers) == 0 {
						next()
					}
				}
				peers, open = peers[1:], open+1
				sv.call(c, body)
			}
		}
		sv.After(0, next)
	})
}

// successors returns the contacts that a search for a record would find first, and then any that are near.
func (sv *Service) successors(r *record) []link.Peer {
	point := drawOf(r.key).Point(sv.Self.ID.Region)
	home := sv.Contacts.Nearest(sv.Self.ID.Prefix(ident.RegionDepth), point, successorsAtHome)
	return append(contactPeers(home), atMost(sv.nearestAbroad(), successorsAtHome)...)
}

// nearestAbroad returns the live contacts in other regions, the quickest to answer first.
func (sv *Service) nearestAbroad() (peers []link.Peer) {
	for _, c := range sv.Contacts.Far() {
		if !c.Down {
			peers = append(peers, c.Peer)
		}
	}
	slices.SortStableFunc(peers, func(a, b link.Peer) int { return cmp.Compare(sv.Link.Timeout(a), sv.Link.Timeout(b)) })
	return peers
}

// succeed takes the place of a node that is stopping. Its next process is often back before the holders are looked for.
func (sv *Service) succeed(r *record, leaver ident.ID) {
	r.partners = slices.DeleteFunc(r.partners, func(id ident.ID) bool { return id == leaver })
	sv.placeSoon(r)
}
