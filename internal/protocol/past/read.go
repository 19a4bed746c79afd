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
	// A read has fetches of up to atOnce weight under way. A whole series shard weighs wholeWeight, and anything else one.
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

	// sharded are the selected names that some epoch's headline leaves to a series shard.
	sharded  []string
	segments []*segment
	queue    []want
	outage   outage
	// busy is the weight of the fetches under way, and bytes what they have brought, or the result's size.
	busy, bytes       int
	advancing, adding bool
}

// segment is one epoch, and what has been fetched of it.
type segment struct {
	entry recall.Entry
	// figures and regions are the pieces of its records, by lane.
	figures, regions map[engine.Lane][][]byte
	viaSeriesShards  bool
	// substituted is set if a series shard is not the total that the node ended on.
	substituted bool
	// wants counts what has not come yet. After an error nothing of the segment is used.
	wants int
	err   error
}

func (s *segment) whole() bool { return s.err == nil && s.wants == 0 }

// want is a record that a segment needs.
type want struct {
	*segment
	recall.Query
}

// setCover has the want, and its segment, name another total of its series shard.
func (w *want) setCover(c recall.Cover) {
	w.Version, w.entry.Covers[int(w.Lane)-len(w.entry.Covers)] = c.Fingerprint, c
}

func (w *want) weight() int {
	if w.Lane != engine.Headline && (w.Names == nil || w.Form == recall.Regions) {
		return wholeWeight
	}
	return 1
}

// start finds out which names are in series shards, and then fetches.
func (r *read) start() {
	if !slices.ContainsFunc(r.Entries, func(e recall.Entry) bool { return len(e.Covers) > 0 }) || len(r.Metrics) == 0 {
		r.plan()
		return
	}
	var err error
	r.adding = true
	r.reader.Recall.Offload(func() {
		var headline *summary.Summary
		if headline, err = headlineOf(r.Entries, r.Window, summary.Named(r.Metrics)); err == nil {
			r.sharded = slices.DeleteFunc(slices.Clone(r.Metrics), func(name string) bool { return !series.Sharded(headline, name) })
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

func (r *read) needs(shards int) map[int][]string {
	return needs(r.sharded, len(r.Metrics) == 0, shards)
}

// needs returns the names, by series shard, that are needed of a split into n. A shard with no names is needed whole.
func needs(sharded []string, all bool, n int) map[int][]string {
	needed := map[int][]string{}
	for i := range n {
		if all {
			needed[i] = nil
		}
	}
	for _, name := range sharded {
		if n > 0 {
			i := summary.ShardOf(name, n)
			needed[i] = append(needed[i], name)
		}
	}
	return needed
}

// plan asks for the newest epochs first.
func (r *read) plan() {
	r.outage = lastOutage(r.Entries)
	for _, e := range slices.Backward(r.Entries) {
		r.segments = append(r.segments, r.newSegment(e))
	}
	r.advance()
}

func (r *read) fetching() bool { return !r.adding && r.waiters != nil }

func (r *read) newSegment(e recall.Entry) *segment {
	s := &segment{entry: e, viaSeriesShards: r.viaSeriesShards, figures: map[engine.Lane][][]byte{}, regions: map[engine.Lane][][]byte{}}
	n := len(e.Covers)
	needed := r.needs(n)
	if r.viaSeriesShards {
		needed = needs(r.Metrics, len(r.Metrics) == 0, n)
	}
	s.entry.Covers = make([]recall.Cover, n)
	for _, i := range slices.Sorted(maps.Keys(needed)) {
		q := layersOf(e, engine.SeriesShard(i, n))
		if q.Names, s.entry.Covers[i] = needed[i], e.Covers[i]; r.apart {
			q.Labels = r.Labels
		}
		r.want(s, q)
	}
	if r.ByRegion {
		r.want(s, recall.Query{Total: e.Total, Version: e.Fingerprint})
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
	case r.until <= r.reader.Now.Mono || !slices.ContainsFunc(r.segments, func(s *segment) bool { return s.err == nil && s.wants > 0 }):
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
			if r.fetching() && err == nil {
				w.setCover(cover)
			}
			if err != nil || !r.fetching() {
				done(nil, err)
			} else {
				p.Recall.Coarsen(w.Query, layers, done)
			}
		})
	case w.Version == 0:
		done(nil, errNoTotal)
	case recent && layers != nil:
		p.Recall.Coarsen(w.Query, layers, done)
	case recent && !r.Window:
		p.fetchRecent(w.Query, done)
	case r.Window:
		r.fetchOrSubstitute(&w, done)
	default:
		p.fetchFinal(w.Query, done)
	}
}

// await fetches a series shard's layers as the readers of its epoch do, in whatever version the node has when they are here.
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

// fetchRecent also tries the links over which the epoch's total came, if no replica is within easy reach.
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

// take gives a segment a record.
func (r *read) take(w want, pieces [][]byte, err error) {
	for _, piece := range pieces {
		r.bytes += len(piece)
	}
	w.wants, w.err = w.wants-1, err
	if err != nil || w.Form == recall.Regions || !r.ByRegion { // Live rows outlast an outage, but have no regions.
		r.outage.note(w.Total.Epoch, err)
	}
	switch {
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
		if err = cmp.Or(s.err, err); s.whole() {
			segments = append(segments, s)
		}
	}
	if len(segments) == 0 {
		r.finish(Result{}, err)
		return
	}
	slices.Reverse(segments)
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
