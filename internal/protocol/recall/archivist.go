package recall

import (
	"slices"
	"time"

	"peerstat/internal/base/ident"
	"peerstat/internal/figures/total"
	"peerstat/internal/protocol/link"
	"peerstat/internal/protocol/lot"
	"peerstat/internal/protocol/member"
)

const (
	// An hour of totals is about 400 KB, too much to copy at every restart. So only the fleet's
	// archivists refill unasked: about this many nodes, spread over archiveRegions. Others find them by lot.
	archivists     = 6
	archiveRegions = 3
	// A node that has inherited an archive passes it on in turn if it stops within successorFor.
	successorFor = 15 * time.Minute
	// inheritors is how many are sought for an archive.
	inheritors = 2
)

// archiveLot does not change with time, or new archivists would copy the hour again and again.
var archiveLot = lot.Lot{Point: 0x9e3779b97f4a7c15}

// archivePoints returns where the archivists are, and how many each region gives.
func (sv *Service) archivePoints() (points []ident.ID, each int) {
	// An archivist with neighbours refills without crossing the world.
	regions := sv.Roster.Regions()
	if large := slices.DeleteFunc(slices.Clone(regions), func(r total.Region) bool { return r.Expected < archivists }); len(large) >= archiveRegions {
		regions = large
	}
	points = ranked(archiveLot, sv.serving(regions), archiveRegions)
	return points, perRegion(archivists, len(points))
}

func (sv *Service) isArchivist() bool {
	if fleet := sv.Roster.Fleet(); fleet <= 3*archivists {
		return fleet > 0
	}
	nearer := 0
	for _, c := range sv.Contacts.Home() {
		if !c.Down && archiveLot.Compare(c.ID, sv.Self.ID) < 0 {
			nearer++
		}
	}
	if nearer >= archivists || !sv.Self.Reachable() {
		return false
	}
	points, each := sv.archivePoints()
	return nearer < each && slices.ContainsFunc(points, func(p ident.ID) bool { return p.Region == sv.Self.ID.Region })
}

func (sv *Service) tendHistory() {
	sv.trimTrust()
	gaps := Ever
	if sv.Now.Mono < sv.history.retryAt {
		gaps = sv.unasked(Ever)
	}
	if sv.isArchivist() && (sv.anyEpoch(gaps, sv.isGap) || sv.isRetryDue(Ever)) {
		sv.refill()
	}
}

// handOverHistory has the next in line take an archivist's place. They are as a rule archivists too, and may be stopping as well.
func (sv *Service) handOverHistory() {
	if !sv.isArchivist() && sv.Now.Mono >= sv.history.successorUntil || len(sv.Stock()) == 0 {
		return
	}
	successors := slices.DeleteFunc(slices.Concat(sv.Contacts.Home(), sv.Contacts.Far()), func(c member.Contact) bool { return c.Down })
	slices.SortFunc(successors, func(a, b member.Contact) int { return archiveLot.Compare(a.ID, b.ID) })
	line := contactPeers(atMost(successors, successorsAtHome))
	// With none in line it waits for a peer that turns out to stay.
	for i := range min(max(len(line), 1), inheritors) {
		sv.bequeath(opInherit, nil, func() []link.Peer { return line[i:] }, func() {})
	}
}

// serveInherit refills the archive with the asker among the sources, and answers once that has no more to give.
func (sv *Service) serveInherit(q request) {
	if sv.retiring || !sv.Joined() {
		q.decline()
		return
	}
	sv.history.successorUntil = sv.Now.Mono + successorFor
	f := sv.refill()
	// It is asked afresh, since what it offered before may have been passed over.
	f.sources = slices.DeleteFunc(f.sources, func(s *source) bool { return s.Peer == q.from.Peer })
	giver := &source{Peer: q.from.Peer, counts: true, stopping: true}
	f.ask(giver, patient)
	f.await(&waiter{Span: Ever, giver: q.from.Peer, done: func() {
		switch {
		case sv.retiring:
			q.decline()
		case !giver.answered || giver.failed:
			q.fail()
		default:
			q.answer(nil)
		}
	}}, sv.Now.Mono+refillFor)
}
