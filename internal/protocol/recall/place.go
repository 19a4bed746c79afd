package recall

import (
	"slices"
	"time"

	"peerstat/internal/base/ident"
	"peerstat/internal/protocol/engine"
	"peerstat/internal/protocol/link"
)

const (
	// A record is placed once it has stood for one to two placeAfter, well clear of the close.
	placeAfter = time.Second
	// maxJobs bounds the placements and repairs under way.
	maxJobs = 192
	// maxPulls bounds the offers being taken at once.
	maxPulls = 512
)

// placing is the work of getting records to their replicas.
type placing struct {
	Queue
	partners map[ident.ID]*partner
	courier  courier
	// calmAt is when the next page may be copied that nobody waits for.
	calmAt time.Duration
}

// placeSoon places a record unless a revision overtakes it first, or the other replicas have sought this one.
func (sv *Service) placeSoon(r *record) {
	sv.later(r, min(placeAfter+sv.jitter(placeAfter, r.epoch), sv.Epochs.Length/2), func() {
		if r.lacksPartners() {
			sv.place(r)
		}
	})
}

// later has a record seen to after a time, if it is then still current. A node that is stopping hands it over instead.
func (sv *Service) later(r *record, wait time.Duration, do func()) {
	if sv.retiring {
		if !sv.succession.isHandingOver(r.key) {
			sv.handOver(r, func() {})
		}
		return
	}
	sv.After(wait, func() {
		if sv.current(r) && !sv.retiring {
			do()
		}
	})
}

// renewSites draws a record's sites afresh while its epoch is in flight, since a revision may add a region.
func (sv *Service) renewSites(r *record) {
	if best, inFlight := sv.Best(r.epoch); inFlight {
		r.sites = sv.sitesOf(best.Total, r.key)
	}
}

// place sees to it that a record's replicas have it. A site that fails is replaced by the next.
func (sv *Service) place(r *record) {
	sv.renewSites(r)
	r.placePause = max(2*r.placePause, checkEvery)
	r.placeAt = sv.Now.Mono + r.placePause
	sv.placing.Run(func(done func()) {
		sites, all := slices.Concat(r.sites, sv.furtherSites(r.sites, r.key)), newGroup(done)
		var next func()
		next = func() {
			if len(sites) == 0 {
				return
			}
			s := sites[0]
			sites = sites[1:]
			all.add()
			sv.placeAt(r, s, func(ok bool) {
				if !ok {
					next()
				}
				all.finish()
			})
		}
		for range min(r.copies(), len(r.sites)) {
			next()
		}
		sv.After(0, all.finish)
	})
}

// walkTo returns a walk to a record's replicas at a site.
func (sv *Service) walkTo(s site, r *record) *walk {
	return &walk{target: s.point, want: max(s.replicas, 1), about: r.key, until: sv.Now.Mono + 2*patience}
}

// placeAt offers a record to the replicas at a site, and reports whether any takes it.
func (sv *Service) placeAt(r *record, s site, done func(ok bool)) {
	w := sv.walkTo(s, r)
	w.done = func(nearest []*candidate) {
		taken := false
		all := newGroup(func() { done(taken) })
		for _, c := range nearest {
			if c.Peer == sv.Self || c.holds && slices.Contains(r.partners, c.ID) {
				taken = true
				continue
			}
			all.add()
			sv.offer(r, c.Peer, sv.purposeOf(r), func(ok bool) {
				taken = taken || ok
				all.finish()
			})
		}
		all.finish()
	}
	sv.walk(w)
}

// purpose is why a record is offered. Numbers are part of the wire format.
type purpose uint8

const (
	// sharing is between replicas, who become partners.
	sharing purpose = iota
	// repairing is sharing that nobody waits for. It comes in bulk, so it is copied calmly and answered at once.
	repairing
	// mirroring is from a root to its courier.
	mirroring
	// seeding is from a courier or a root to one replica, which shares the record with the others.
	seeding
	// leaving is from a node that is stopping to one that takes its place.
	leaving
)

// purposeOf returns that of an offer to another replica. Nothing is calm if the fleet is small.
func (sv *Service) purposeOf(r *record) purpose {
	if sv.Now.Wall > sv.Epochs.Deadline(r.epoch+1) && sv.Roster.Fleet() > smallFleet {
		return repairing
	}
	return sharing
}

func (r *record) offer(why purpose) []byte {
	return append(appendSites(r.append(nil), r.sites), byte(why))
}

// offer has a peer copy a record.
func (sv *Service) offer(r *record, to link.Peer, why purpose, done func(ok bool)) {
	sv.ask(to, opOffer, r.offer(why), hasty, 3*patience, func(re reply) {
		switch {
		case !re.ok():
		case why <= repairing:
			sv.addPartner(r, re.from)
		case why == mirroring:
			sv.placing.courier = courier{to, r.epoch}
		}
		done(re.ok())
	})
}

// isOffering reports whether an offer to a node is waiting for its reply.
func (sv *Service) isOffering(to ident.ID) bool {
	return slices.ContainsFunc(sv.calls.open, func(c *call) bool { return c.op == opOffer && c.to.ID == to })
}

// offered is a peer's offer of a record.
type offered struct {
	request
	why purpose
}

// pull is an offered record being copied, and the offers of it.
type pull struct {
	key    key
	calm   bool
	offers []offered
}

// serveOffer answers once the node holds the record or has failed to copy it.
func (sv *Service) serveOffer(q request) {
	y, sites := readKey(q.Reader), readSites(q.Reader)
	o := offered{q, purpose(q.Int(int(leaving)))}
	if q.Err() != nil {
		return
	}
	calm := o.why == repairing
	r, at := sv.lookUp(y), slices.IndexFunc(sv.pulls, func(p *pull) bool { return p.key == y && p.calm == calm })
	switch {
	case sv.retiring || len(sv.pulls) >= maxPulls || at >= 0 && len(sv.pulls[at].offers) >= maxPartners:
		q.decline()
		return
	case r != nil && r.rooted && o.why == seeding && sv.Roster.Fleet() > smallFleet:
		q.decline() // the other root is as busy
		return
	case r != nil:
		sv.take(sv.hold(y, r.pieces, sites), o)
	case at >= 0:
		sv.pulls[at].offers = append(sv.pulls[at].offers, o)
	default:
		p := &pull{y, calm, []offered{o}}
		sv.pulls = append(sv.pulls, p)
		sv.pull(p, sites, 0)
	}
	if r != nil || calm {
		q.answer(nil)
	}
}

// refusePulls tells the nodes that wait for this one's copy that there will be none. On a busy host the next page may be seconds away.
func (sv *Service) refusePulls() {
	for _, p := range sv.pulls {
		if !p.calm {
			for _, o := range p.offers {
				o.send(false, nil)
			}
			p.offers = nil
		}
	}
}

// take does what an offer asks of a node that now holds the record.
func (sv *Service) take(r *record, o offered) {
	if o.why != mirroring {
		r.rooted, r.relieved = false, false // The giver relies on this copy, so it is no longer a root's to let go.
	}
	switch {
	case o.why <= repairing:
		sv.addPartner(r, o.from)
	case o.why == mirroring:
		sv.seedAfter(r, 1, func() {})
	case o.why == leaving:
		sv.succeed(r, o.from.ID)
	case r.lacksPartners():
		sv.place(r)
	}
}

// pull copies a record from the node that made one of its offers, or failing that the next.
func (sv *Service) pull(p *pull, sites []site, offer int) {
	cause := collecting
	if p.calm {
		cause = mending
	}
	c := &copying{service: sv, key: p.key, from: p.offers[offer].from.Peer, cause: cause}
	c.stopped = func() bool { return sv.retiring || p.calm && sv.store.records[p.key] != nil }
	c.hasOther = func() bool { return offer+1 < len(p.offers) }
	c.done = func(pieces [][]byte) {
		if pieces == nil && c.hasOther() {
			sv.pull(p, sites, offer+1)
			return
		}
		sv.pulls = slices.DeleteFunc(sv.pulls, func(o *pull) bool { return o == p })
		taken := pieces != nil && !sv.retiring
		if taken && p.key.lane != engine.Headline && c.collected != nil {
			if r := sv.hold(p.key, pieces, sites); r.tier == pending && len(r.pieces) == len(pieces) {
				r.sources = c.sources() // for the next replica
			}
		}
		for _, o := range p.offers {
			if taken {
				sv.take(sv.hold(p.key, pieces, sites), o)
			}
			switch {
			case p.calm:
			case taken || sv.retiring:
				o.send(taken, nil)
			default:
				o.fail()
			}
		}
	}
	c.start()
}
