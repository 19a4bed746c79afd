package past

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"time"

	"peerstat/internal/figures/summary"
	"peerstat/internal/protocol/engine"
	"peerstat/internal/protocol/recall"
	"peerstat/internal/protocol/series"
)

const (
	// readFor is how long a read fetches. What has not come by then is missing.
	readFor = 12 * time.Second
	// queueFor is how much longer it may wait for its turn to add up.
	queueFor = 2 * time.Second
	// awaitFor is how long it waits for the layers of an epoch in flight.
	awaitFor = 8 * time.Second
	// maxBytes bounds what one read holds encoded.
	maxBytes = 40 << 20
	// A read has fetches of up to atOnce weight under way. A whole stripe weighs wholeWeight, and anything else one.
	atOnce, wholeWeight = 48, 4
)

var (
	errNoTotal = errors.New("this node got no total of the labelled metrics of that epoch")
	errTooSlow = errors.New("peers did not reply in time")
)

// read is an Ask being answered.
type read struct {
	Ask
	reader *Reader
	hash   uint64
	// waiters is nil once the result is there, and until is then when it is dropped.
	waiters []func(Result, error)
	result  Result
	until   time.Duration

	// striped are the selected names that some epoch's headline leaves to a stripe.
	striped  []string
	segments []*segment
	queue    []want
	outage   outage
	// busy is the weight of the fetches under way, and bytes what they have brought, or the result's size.
	busy, bytes       int
	advancing, adding bool
}

// segment is one epoch, or a run of them that is rolled up, and what has been fetched of it.
type segment struct {
	entries []recall.Entry
	// figures and regions are the pieces of its records, by lane.
	figures, regions map[engine.Lane][][]byte
	viaStripes       bool
	// wants counts what has not come yet. After an error nothing of the segment is used.
	wants int
	err   error
	// singles are the same epochs one by one, which are fetched too if the roll-up is slow to come.
	singles []*segment
	// run is the first epoch of the run that this single one is compacted with, if any.
	run *int64
}

func (s *segment) whole() bool { return s.err == nil && s.wants == 0 }

// settled reports whether nothing that is still to come would add to the segment.
func (s *segment) settled() bool {
	all := func(test func(*segment) bool) bool {
		return !slices.ContainsFunc(s.singles, func(single *segment) bool { return !test(single) })
	}
	return s.whole() || s.singles != nil && all((*segment).whole) || s.err != nil && all((*segment).settled)
}

// want is a record that a segment needs.
type want struct {
	*segment
	recall.Query
}

func (w want) weight() int {
	if w.Lane != engine.Headline && (w.Names == nil || w.Form == recall.Regions) {
		return wholeWeight
	}
	return 1
}

// start finds out which names are in stripes, and then fetches.
func (r *read) start() {
	if !slices.ContainsFunc(r.Entries, func(e recall.Entry) bool { return len(e.Covers) > 0 }) || len(r.Metrics) == 0 {
		r.plan()
		return
	}
	var err error
	r.adding = true
	r.reader.Recall.Offload(func() {
		var headline *summary.Summary
		if headline, err = headlineOf(r.Entries, r.Window, selects(r.Metrics)); err == nil {
			r.striped = slices.DeleteFunc(slices.Clone(r.Metrics), func(name string) bool { return !series.Striped(headline, name) })
		}
	}, func() {
		r.adding = false
		if err != nil {
			r.finish(Result{}, err)
		} else {
			r.plan()
		}
	})
}

func (r *read) needs(stripes int) map[int][]string {
	return needs(r.striped, len(r.Metrics) == 0, stripes)
}

func (r *read) plan() {
	r.outage = lastOutage(r.Entries)
	for _, run := range slices.Backward(r.reader.Recall.Archive.Runs(r.Entries)) {
		if !r.ByRegion && r.reader.rolledUp(run) {
			r.segments = append(r.segments, r.newSegment(run))
		} else {
			r.segments = append(r.segments, r.singles(run)...)
		}
	}
	r.advance()
}

// singles returns a run's epochs one by one. They are compacted as its roll-up is, so that a window is the same from either.
func (r *read) singles(run []recall.Entry) (singles []*segment) {
	var first *int64
	if len(run) > 1 && !r.ByRegion {
		first = new(run[0].Epoch)
	}
	for i := range slices.Backward(run) {
		s := r.newSegment(run[i : i+1])
		s.run, singles = first, append(singles, s)
	}
	return singles
}

func (r *read) split(s *segment, run []recall.Entry) {
	if r.fetching() && s.singles == nil && !s.whole() {
		s.singles = r.singles(run)
	}
}

func (r *read) fetching() bool { return !r.adding && r.waiters != nil }

func (r *read) newSegment(run []recall.Entry) *segment {
	s := &segment{entries: slices.Clone(run), viaStripes: r.viaStripes, figures: map[engine.Lane][][]byte{}, regions: map[engine.Lane][][]byte{}}
	n := len(run[0].Covers)
	needed := r.needs(n)
	if r.viaStripes {
		needed = needs(r.Metrics, len(r.Metrics) == 0, n)
	}
	for _, i := range slices.Sorted(maps.Keys(needed)) {
		q := figuresOf(run, engine.Stripe(i, n))
		// While its single epochs are looked after, a roll-up is not worth waiting for.
		q.Names = needed[i]
		if len(run) > 1 && r.reader.Now.Wall < r.reader.Epochs.Close(run[0].Epoch)+recall.SinglesFor {
			q.Slow = func() {
				r.split(s, run)
				r.advance()
			}
		}
		r.want(s, q)
	}
	for i, e := range run {
		s.entries[i].Covers = make([]recall.Cover, n)
		for stripe := range needed {
			s.entries[i].Covers[stripe] = e.Covers[stripe]
		}
	}
	if r.ByRegion {
		r.want(s, recall.Query{Total: run[0].Total, Version: run[0].Fingerprint})
	}
	return s
}

func (r *read) want(s *segment, q recall.Query) {
	s.wants++
	r.queue = append(r.queue, want{s, q})
}

// advance starts the fetches that there is room for, and adds up when all have ended.
func (r *read) advance() {
	if r.advancing || !r.fetching() {
		return
	}
	r.advancing = true
	for len(r.queue) > 0 && r.busy < atOnce && r.bytes <= maxBytes {
		w := r.queue[0]
		r.queue = r.queue[1:]
		if w.err == nil && r.outage.hasLost(w.Total.Epoch) {
			w.err = recall.ErrNotHeld
		}
		if w.err == nil {
			r.fetch(w)
		}
	}
	r.advancing = false
	switch {
	case r.bytes > maxBytes:
		r.finish(Result{}, ErrTooLarge)
	case r.until <= r.reader.Now.Mono || !slices.ContainsFunc(r.segments, func(s *segment) bool { return !s.settled() }):
		r.addUp()
	}
}

func (r *read) fetch(w want) {
	p, epoch := r.reader, w.Total.Epoch
	r.busy += w.weight()
	done := func(pieces [][]byte, err error) {
		r.busy -= w.weight()
		if r.fetching() && w.err == nil {
			r.take(w, pieces, err)
		}
		r.advance()
	}
	if w.Form != recall.Layers {
		p.Recall.Fetch(w.Query, done)
		return
	}
	_, inFlight := p.Recall.Best(epoch)
	recent := p.Series.Outline(epoch, w.Lane).Fingerprint == w.Version
	switch layers := p.Series.Layers(epoch, w.Lane, w.Names, series.Peek); {
	case inFlight && (w.Version != 0 || p.Now.Wall < p.Epochs.Close(epoch)+2*series.DoubtShort):
		p.await(w.Query, func(cover recall.Cover, layers [][]byte, err error) {
			if e := w.entries[0]; r.fetching() && err == nil {
				w.Version, e.Covers[int(w.Lane)-len(e.Covers)] = cover.Fingerprint, cover
			}
			done(layers, err)
		})
	case w.Version == 0:
		done(nil, errNoTotal)
	case recent && layers != nil:
		done(layers, nil)
	case recent && !r.Window:
		p.fetchRecent(w.Query, done)
	default:
		p.Recall.Fetch(w.Query, done)
	}
}

// await fetches a stripe's layers as the readers of its epoch do, in whatever version the node has when they are here.
func (p *Reader) await(q recall.Query, done func(recall.Cover, [][]byte, error)) {
	p.Series.Await(q.Total.Epoch, q.Lane, q.Names, p.Now.Mono+awaitFor, func(o engine.Outline, layers [][]byte) {
		switch {
		case layers == nil:
			done(recall.Cover{}, nil, errTooSlow)
		case o.Counted == 0:
			done(recall.Cover{}, nil, errNoTotal)
		default:
			done(recall.Cover{Counted: o.Counted, Fingerprint: o.Fingerprint}, layers, nil)
		}
	})
}

// fetchRecent also tries the links over which the epoch's total came, if no holder is within easy reach.
func (p *Reader) fetchRecent(q recall.Query, done func([][]byte, error)) {
	ways, ended := 1, false
	end := func(layers [][]byte, err error) {
		ways--
		if !ended && (ways == 0 || err == nil) {
			ended = true
			done(layers, err)
		}
	}
	q.Slow = func() {
		if !ended {
			ways++
			p.await(q, func(_ recall.Cover, layers [][]byte, err error) { end(layers, err) })
		}
	}
	p.Recall.Fetch(q, func(layers [][]byte, err error) { p.Recall.After(0, func() { end(layers, err) }) })
}

// take gives a segment a record. A roll-up that cannot be had is replaced by its single epochs.
func (r *read) take(w want, pieces [][]byte, err error) {
	for _, piece := range pieces {
		r.bytes += len(piece)
	}
	w.wants, w.err = w.wants-1, err
	r.outage.note(w.Total.Epoch, err)
	switch {
	case err != nil && w.Form == recall.Rollup:
		r.split(w.segment, w.entries)
	case err != nil:
	case w.Form == recall.Regions:
		w.regions[w.Lane] = pieces
	default:
		w.figures[w.Lane] = pieces
		if r.ByRegion {
			w.Form = recall.Regions
			r.want(w.segment, w.Query)
		}
	}
}

func (r *read) addUp() {
	err := errTooSlow
	var segments []*segment
	for _, s := range r.segments {
		if s.whole() || s.singles == nil {
			s.singles = []*segment{s}
		}
		for _, part := range s.singles {
			if err = cmp.Or(part.err, err); part.whole() {
				segments = append(segments, part)
			}
		}
	}
	if len(segments) == 0 {
		r.finish(Result{}, err)
		return
	}
	slices.SortFunc(segments, func(a, b *segment) int { return int(a.entries[0].Epoch - b.entries[0].Epoch) })
	var result Result
	r.adding = true
	r.reader.inTurn(r.bytes, func(next func()) {
		done := func() {
			r.finish(result, err)
			next()
		}
		if r.reader.Now.Mono > r.until+queueFor { // Its readers have given up.
			err = recall.ErrBusy
			done()
			return
		}
		r.reader.Recall.Offload(func() { result, err = r.sum(segments) }, done)
	})
}

func (r *read) finish(result Result, err error) {
	p, waiters := r.reader, r.waiters
	if len(result.Entries) < len(r.Entries) {
		p.reads = slices.DeleteFunc(p.reads, func(o *read) bool { return o == r })
	}
	*r = read{reader: p, hash: r.hash, result: result, bytes: result.size(), until: p.Now.Mono + shareFor}
	for _, done := range waiters {
		done(result, err)
	}
}
