package settle

import (
	"slices"
	"time"

	"peerstat/internal/base/delta"
	"peerstat/internal/base/wire"
)

// A large row is mostly labels, which the last minute's row has too. So it travels as a patch: its difference from rows that the peer has.
// The patch is the body of an offer. A peer that cannot apply it, or is of an earlier release, just wants that row,
// and is sent it in a plainer form. See journal/large-rows.md.

const (
	// A row of over largeRow bytes has a request to itself.
	largeRow = requestBytes
	// A patch has up to maxBases.
	maxBases = 2
	// The last version of the node's open minute is kept as a base, if it has at most maxKept bytes. It is not
	// if its patch took under one part in smallPatch of that, since the other base then serves as well.
	maxKept, smallPatch = 16 << 20, 32
	// The patches that wait to be applied take at most maxWaiting bytes, beside the first. Each request has its reply within applyWithin.
	maxWaiting, applyWithin = 16 << 20, 4 * time.Second
)

// form is how a large row is sent. Each is smaller than the one before.
type form uint8

const (
	whole form = iota
	compressed
	patched
)

// patch is a request's first row in another form than whole.
type patch struct {
	Row
	form  form
	bases []Row
	// encoded is the keys of the bases, and then what delta makes of the row.
	encoded []byte
}

// isLarge goes by a row's room in the store, which may be a little more than its length.
func (s *Service) isLarge(key Key) bool { return s.Store.Size(key) > largeRow }

func (s *Service) isOpen(p Period) bool { return time.Duration(p.End())*time.Second > s.Now.Wall }

// takeTurns has a large row of the open minute give way to an older row at every other request. A tie that cannot
// carry each version would otherwise never send the last, of which the sums are made.
func (s *Service) takeTurns(t *tie, q *request) {
	if !t.sentOpen || q.needed < 2 || !s.isOpen(q.rows[0].Period) || !s.isLarge(q.rows[0].Key) {
		return
	}
	if at := slices.IndexFunc(q.rows[:q.needed], func(row Row) bool { return !s.isOpen(row.Period) }); at > 0 {
		older := q.rows[at]
		q.rows = slices.Insert(slices.Delete(q.rows, at, at+1), 0, older)
	}
}

// planPatch returns the patch for a request, without its bytes, or nil if there is to be none.
func (s *Service) planPatch(sh *shard, t *tie, q *request) *patch {
	if t.form == whole || q.needed == 0 || !s.isLarge(q.rows[0].Key) {
		return nil
	}
	p := &patch{Row: q.rows[0], form: t.form}
	if t.form == compressed {
		return p
	}
	if t.kept != nil && t.kept.Key == p.Key {
		p.bases = append(p.bases, *t.kept)
	}
	var best *entry
	for i := range sh.rows {
		e := &sh.rows[i]
		if e.Key != p.Key && (e.unsent|e.unsure)&t.bit == 0 && (best == nil || p.compareAsBases(e.Key, best.Key) < 0) && s.isLarge(e.Key) {
			best = e
		}
	}
	if best != nil {
		p.bases = append(p.bases, Row{Key: best.Key, Weight: best.weight})
	}
	return p
}

// compareAsBases puts first the row that is likelier to have this one's series: one of its source,
// then one that is no shorter than it or than a minute, then the nearest in time, and then the earlier.
func (k Key) compareAsBases(a, b Key) int {
	rank := func(base Key) (rank [3]int64) {
		if base.Source != k.Source {
			rank[0] = 1
		}
		if base.Span < max(k.Span, Minute) {
			rank[1] = 1
		}
		rank[2] = max(2*(k.Start-base.Start), 2*(base.Start-k.Start)+1)
		return rank
	}
	x, y := rank(a), rank(b)
	return slices.Compare(x[:], y[:])
}

func isSameVersion(a, b Row) bool { return a.Key == b.Key && a.Weight == b.Weight }

// encodePatch gives a loaded request's patch its bytes, or drops it if the row is not large after all. It returns the
// last patch that has been made, given the one before: as a rule the shard's other replicas need the same.
func (q *request) encodePatch(store Store, last *patch) *patch {
	p := q.patch
	if q.patch = nil; p == nil || len(q.rows) == 0 || q.rows[0].Key != p.Key || len(q.rows[0].Body) <= largeRow {
		return last
	}
	p.Row = q.rows[0]
	if last == nil || !isSameVersion(last.Row, p.Row) || !slices.EqualFunc(last.bases, p.bases, isSameVersion) {
		var keys []byte
		var bodies [][]byte
		for i, base := range p.bases {
			if base.Body == nil {
				base, _ = store.Get(base.Key) // One that cannot be read is empty, and the patch takes nothing from it.
			}
			keys, bodies, p.bases[i].Body = p.bases[i].Append(keys), append(bodies, base.Body), nil
		}
		p.encoded = slices.Concat(wire.AppendInt(nil, len(bodies)), keys, delta.Encode(p.Body, bodies...))
		last = p
	}
	q.patch, q.offers = &patch{Row: last.Row, form: p.form, encoded: last.encoded}, q.offers[:min(len(q.offers), maxOffers-1)]
	return last
}

// sent returns the rows and the offers of a request as they go out.
func (q *request) sent() (rows, offers []Row) {
	if q.patch == nil {
		return q.rows, q.offers
	}
	return q.rows[1:], append(slices.Clip(q.offers), Row{Key: q.patch.Key, Weight: q.patch.Weight, Body: q.patch.encoded})
}

// releaseBodies is for a request that has been sent. It keeps only a row that is to be a base.
func (s *Service) releaseBodies(q *request) {
	for i := range q.rows {
		q.rows[i].Body = nil
	}
	if p := q.patch; p != nil {
		if p.Source != s.process() || !s.isOpen(p.Period) || len(p.Body) > maxKept || len(p.encoded) < len(p.Body)/smallPatch {
			p.Body = nil
		}
		p.encoded = nil
	}
}

// patchAnswered sets the form of a tie's next large row. If the peer has not applied the request's patch, it takes that row out of the request.
// It reports whether the tie should rest until the next beat, since the peer had no time for the patch.
func (s *Service) patchAnswered(t *tie, q *request, a *response) (rests bool) {
	p := q.patch
	if t.form = whole; a.flags&takesPatches != 0 {
		t.form = patched
	}
	switch {
	case p == nil:
	case !a.wants(len(q.offers)):
		if p.Body != nil {
			t.kept = &p.Row
		} else if t.kept != nil && t.kept.Key == p.Key {
			t.kept = nil
		}
	case a.flags&misfit != 0 || s.stopping:
		q.rows, t.form, t.kept = q.rows[1:], min(t.form, p.form-1), nil
	default:
		q.rows, rests = q.rows[1:], t.form != whole
	}
	return rests
}

// doubtPatch has the row of a patch that got no reply offered before it is sent again. A busy peer has often taken it.
func (sh *shard) doubtPatch(t *tie, q *request) {
	if q.patch == nil {
		return
	}
	if e := sh.find(q.patch.Key); e != nil && e.weight == q.patch.Weight {
		e.unsent, e.unsure, t.kept = e.unsent&^t.bit, e.unsure|t.bit, nil
	}
}

// forgetBases frees the bodies that no patch is about to need.
func (s *Service) forgetBases() {
	s.sender.lastPatch = nil
	for _, sh := range s.shards {
		for _, t := range sh.ties {
			if t.kept != nil && s.sinceEnd(t.kept.Period) > time.Minute {
				t.kept = nil
			}
		}
	}
}

// applying is the requests whose patches wait to be applied. The first is being worked on, since a time.
type applying struct {
	queue []*patchedRequest
	since time.Duration
}

type patchedRequest struct {
	*request
	// serve is called once the patch has been tried, and before that if its time is up.
	serve func()
}

// patchOffer returns the offer that has a patch, or nil.
func (q *request) patchOffer() *Row {
	if len(q.offers) == 0 || len(q.offers[len(q.offers)-1].Body) == 0 {
		return nil
	}
	return &q.offers[len(q.offers)-1]
}

// applyLater reports whether it has taken on a request, which then gets its patch's row beside the node.
func (s *Service) applyLater(q *request, serve func()) bool {
	offer, a := q.patchOffer(), &s.applying
	if offer == nil || s.stopping || s.isAiling() || !s.wants(s.held(q.shard), *offer) {
		return false
	}
	waiting := len(offer.Body)
	for _, other := range a.queue {
		waiting += len(other.patchOffer().Body)
	}
	if len(a.queue) > 0 && waiting > maxWaiting {
		return false
	}
	r := &patchedRequest{q, serve}
	if a.queue = append(a.queue, r); len(a.queue) == 1 {
		s.applyNext()
	}
	s.after(applyWithin, func() {
		if at := slices.Index(a.queue, r); at >= 0 {
			if at > 0 {
				a.queue = slices.Delete(a.queue, at, at+1)
			}
			r.serve()
		}
	})
	return true
}

func (s *Service) applyNext() {
	a, store := &s.applying, s.Store
	r := a.queue[0]
	row := *r.patchOffer()
	a.since = s.Now.Mono
	s.Offload(func() {
		if store.Lag() == Prompt { // Patches can bring rows far faster than a disk takes them.
			store.CatchUp()
		}
		row.Body = applyPatch(row.Body, store)
	}, func() {
		if r.isMisfit = row.Body == nil; !r.isMisfit {
			r.rows = slices.Insert(r.rows, 0, row)
		}
		r.serve()
		*r = patchedRequest{} // Its timer must not keep the row.
		if a.queue = slices.Delete(a.queue, 0, 1); len(a.queue) > 0 {
			s.applyNext()
		}
	})
}

// applyPatch returns nil if a base is not in the store, or is another version than the sender's.
func applyPatch(encoded []byte, store Store) []byte {
	r := wire.NewReader(encoded)
	var bodies [][]byte
	for _, key := range readList(r, maxBases, func() Key { return ReadKey(r) }) {
		base, _ := store.Get(key) // Without it the patch fails its checksum, unless it has no need of it.
		bodies = append(bodies, base.Body)
	}
	body, _ := delta.Apply(r.Rest(), MaxBody, bodies...) // The reply says that it has failed.
	return body
}
