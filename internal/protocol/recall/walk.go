package recall

import (
	"cmp"
	"slices"
	"time"

	"peerstat/internal/base/ident"
	"peerstat/internal/base/wire"
	"peerstat/internal/protocol/link"
	"peerstat/internal/protocol/member"
)

const (
	// maxSteps bounds the nodes that one walk asks. A region of 200,000 takes about six.
	maxSteps = 64
	// A hasty walk asks at most hastyGuides nodes outside the region.
	hastyGuides = 2
	// A node names spareCandidates more contacts than a walk wants, and at most maxCandidates.
	spareCandidates = 2
	maxCandidates   = 16

	holdsBit    = 1
	retiringBit = 2
)

// walk finds the running nodes nearest to a point in a region, by asking ever nearer ones.
type walk struct {
	target ident.ID
	want   int
	// about is the record, if any, that each node is asked whether it holds.
	about  key
	temper temper
	until  time.Duration
	// visit, if not nil, is told of each node that replies.
	visit func(*candidate)
	// missed, if not nil, is told of each that does not.
	missed func()
	// stopped, if not nil, ends the walk early.
	stopped func() bool
	// done gets at most want nodes, nearest first.
	done func([]*candidate)

	service            *Service
	candidates, guides []*candidate
	// leads are the guides that contacts lead to, by the regions' ids.
	leads            []*candidate
	steps            int
	paused, finished bool
}

// candidate is a node that a walk has heard of.
type candidate struct {
	link.Peer
	asked, replied, failed bool
	holds, retiring        bool
	// slow is set once it has had a round trip to reply.
	slow bool
}

func (c *candidate) open() bool { return !c.replied && !c.failed }

func contactPeers(contacts []member.Contact) []link.Peer {
	peers := make([]link.Peer, len(contacts))
	for i, c := range contacts {
		peers[i] = c.Peer
	}
	return peers
}

func peersOf(candidates []*candidate) []link.Peer {
	peers := make([]link.Peer, len(candidates))
	for i, c := range candidates {
		peers[i] = c.Peer
	}
	return peers
}

func (sv *Service) walk(w *walk) {
	w.service = sv
	region := w.target.Prefix(ident.RegionDepth)
	if region.Has(sv.Self.ID) && (sv.Self.Reachable() || len(sv.Contacts.Successors()) == 0) {
		w.candidates = append(w.candidates, &candidate{Peer: sv.Self})
	}
	known := sv.Contacts.Nearest(region, w.target.Node, w.want+spareCandidates)
	if len(known) == 0 && len(w.candidates) == 0 {
		known = sv.Contacts.In(region) // they may be back
	}
	if len(known) == 0 && len(w.candidates) == 0 {
		known = sv.toward(w.target)
	}
	w.learn(known)
	sv.After(0, w.step)
}

// toward returns the contacts that lead to a region in which a node of a wide fleet has none, such as one that is a hub no more.
func (sv *Service) toward(target ident.ID) []member.Contact {
	if !sv.Contacts.IsWide() {
		return nil
	}
	return sv.Contacts.Toward(target, 1+spareCandidates)
}

func (w *walk) learn(contacts []member.Contact) {
	for _, c := range atMost(contacts, maxCandidates) {
		if c.ID.Region != w.target.Region && !slices.ContainsFunc(w.leads, func(l *candidate) bool { return l.Peer == c.Peer }) {
			w.leads = append(w.leads, &candidate{Peer: c.Peer})
		}
		if c.ID.Region == w.target.Region && !slices.ContainsFunc(w.candidates, func(l *candidate) bool { return l.Peer == c.Peer }) {
			w.candidates = append(w.candidates, &candidate{Peer: c.Peer})
		}
	}
	slices.SortStableFunc(w.candidates, func(a, b *candidate) int { return cmp.Compare(a.ID.Node^w.target.Node, b.ID.Node^w.target.Node) })
}

func (w *walk) hasReplies() bool {
	return slices.ContainsFunc(w.candidates, func(l *candidate) bool { return l.replied })
}

func (w *walk) step() {
	if w.finished {
		return
	}
	stopped := w.stopped != nil && w.stopped()
	mayAsk := w.service.Now.Mono < w.until && w.steps < maxSteps && !stopped
	var nearest []*candidate
	// Those that are slow keep the walk going, but no longer keep others from being asked.
	waiting, slow := 0, 0
	for _, l := range w.candidates {
		switch {
		case len(nearest)+waiting == w.want || l.failed || l.retiring:
		case l.replied:
			nearest = append(nearest, l)
		case l.slow:
			slow++
		case l.asked:
			waiting++
		case mayAsk && w.service.backlogged():
			waiting++
			w.pause()
		case mayAsk:
			w.ask(l)
			waiting++
		}
	}
	lost := !w.hasReplies()
	if lost && mayAsk && waiting == 0 && !w.service.backlogged() {
		w.askGuides()
	}
	guided := lost && slices.ContainsFunc(w.guides, (*candidate).open)
	if !stopped && (waiting+slow > 0 || guided) {
		return
	}
	w.finished = true
	w.done(nearest)
}

// pause has the walk go on once the node's other asks may have left.
func (w *walk) pause() {
	if !w.paused {
		w.paused = true
		w.service.After(hedgeAfter, func() {
			w.paused = false
			w.step()
		})
	}
}

// askGuides asks nodes outside the region for a way in, since the node's own contacts there have failed.
// After a mass stop most guides have none either, so a patient walk doubles their number. The last heard of go first.
func (w *walk) askGuides() {
	if slices.ContainsFunc(w.guides, func(l *candidate) bool { return l.open() && !l.slow }) {
		return
	}
	slices.SortStableFunc(w.leads, func(a, b *candidate) int {
		return cmp.Compare(a.ID.Region^w.target.Region, b.ID.Region^w.target.Region)
	})
	if at := slices.IndexFunc(atMost(w.leads, 1+spareCandidates), func(l *candidate) bool { return !l.asked }); at >= 0 {
		w.guides = append(w.guides, w.leads[at])
		w.ask(w.leads[at])
		return
	}
	most := 2*len(w.guides) + 2
	if w.temper == hasty {
		most = min(len(w.guides)+1, hastyGuides)
	}
	contacts := w.service.Contacts
	live := slices.DeleteFunc(slices.Concat(contacts.Home(), contacts.Far()), func(c member.Contact) bool { return c.Down })
	slices.SortStableFunc(live, func(a, b member.Contact) int { return cmp.Compare(b.Seen, a.Seen) })
	for _, c := range live {
		asked := slices.ContainsFunc(w.guides, func(l *candidate) bool { return l.Peer == c.Peer })
		if len(w.guides) < most && !asked && c.ID.Region != w.target.Region {
			guide := &candidate{Peer: c.Peer}
			w.guides = append(w.guides, guide)
			w.ask(guide)
		}
	}
}

func (w *walk) ask(l *candidate) {
	sv := w.service
	l.asked = true
	w.steps++
	if w.temper == patient {
		sv.After(sv.Link.Timeout(l.Peer)+hedgeAfter, func() {
			l.slow = true
			w.step()
		})
	}
	body := locate(w.target, min(w.want+spareCandidates, maxCandidates), w.about)
	sv.ask(l.Peer, opLocate, body, w.temper, min(patience, w.until-sv.Now.Mono), func(r reply) {
		flags := r.Byte()
		contacts := sv.Contacts.ReadContacts(r.Reader, r.from.ID.Region)
		l.replied, l.failed = r.ok(), !r.ok()
		if l.replied {
			l.holds, l.retiring = flags&holdsBit != 0, flags&retiringBit != 0
			w.learn(contacts)
			if w.visit != nil && !w.finished {
				w.visit(l)
			}
		} else if w.missed != nil && !w.finished {
			w.missed()
		}
		w.step()
	})
}

// locate asks for the contacts nearest to a target, and whether the receiver holds a record.
func locate(target ident.ID, contacts int, about key) []byte {
	return about.append(wire.AppendInt(target.Append(nil), contacts))
}

func (sv *Service) serveLocate(q request) {
	target, want, about := ident.ReadID(q.Reader), q.Int(maxCandidates), readKey(q.Reader)
	if q.Err() != nil {
		return
	}
	var flags byte
	if r := sv.lookUp(about); r != nil && r.tier != cached {
		flags |= holdsBit
	}
	if sv.retiring {
		flags |= retiringBit
	}
	near := sv.Contacts.Nearest(target.Prefix(ident.RegionDepth), target.Node, want)
	if len(near) == 0 && target.Region != sv.Self.ID.Region {
		near = sv.toward(target)
	}
	q.confirm(sv.Contacts.AppendContacts([]byte{flags}, near))
}
