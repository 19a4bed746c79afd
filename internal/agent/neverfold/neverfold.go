// Package neverfold bounds the metrics that an operator has said must never fold, by refusing new series.
//
// A series is held while it has been written today or yesterday, in UTC. Nodes put samples of those into their headlines,
// so each total tells every node whether a metric is full. A full metric still takes the series that this node has had,
// and those that the fleet's history has. Until the node has read that it cannot tell which are new,
// and takes them all, unless the metric is flooded.
package neverfold

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"peerstat/internal/figures/summary"
)

const (
	// MaxNames is how many metrics may be named. One name may be of two kinds.
	MaxNames = summary.MaxSampled / 2
	// Span is how much history has all the series that are held.
	Span = 2 * day

	day = 24 * time.Hour
	// A metric is flooded with so many times the series that make it full. That is a third of what makes a sum fold.
	flooded = 3
	// The history is read again after firstGap, for series that other nodes took meanwhile, and ever more rarely once it brings no more.
	firstGap, lastGap = 10 * time.Second, time.Hour
	// Each node delays that read by up to readSpread for every node of the fleet, since a few replicas serve them all.
	readSpread = 20 * time.Millisecond
)

// Guard is safe for concurrent use. A nil Guard names no metric.
type Guard struct {
	names []string
	// read must call done once, later, with a metric's figures over the last Span, or with nil if those cannot be had.
	read func(key summary.Key, done func(*summary.Metric))

	mu    sync.Mutex
	today uint16
	nodes int
	// own are the samples of this node's series. all has the fleet's too, but only as many as show that a metric is full.
	own, all summary.Samples
	metrics  map[summary.Key]*metric
	// saved is what all was at the last Checkpoint, and hasListed is set if a list has grown since.
	saved     summary.Samples
	hasListed bool
}

type metric struct {
	// written has the last day of each series that this node has taken, by the hash of its labels.
	written map[uint64]uint16
	// overflow is nil unless the metric is full.
	*overflow
}

type overflow struct {
	// listed are the sorted hashes of the series in the fleet's history, and of this node's. It is nil until that has been read.
	listed []uint64
	// unchecked counts the series that were taken before then.
	unchecked int
	// isSettled is set if the last read found no further series.
	isSettled bool
	// The history is next read at readAt, if it has not been or a series is unknown.
	readAt, gap time.Duration
	reading     bool
}

// New returns the guard of some metrics, or nil for none.
func New(names []string, read func(key summary.Key, done func(*summary.Metric))) (*Guard, error) {
	names = slices.Compact(slices.Sorted(slices.Values(names)))
	if len(names) > MaxNames {
		return nil, fmt.Errorf("%d metrics are named, and the limit is %d", len(names), MaxNames)
	}
	for _, name := range names {
		if err := summary.CheckName(summary.Counter, name); err != nil {
			return nil, err
		}
	}
	if len(names) == 0 {
		return nil, nil
	}
	return &Guard{names: names, read: read, metrics: map[summary.Key]*metric{}}, nil
}

// Samples returns what the node's headline should carry at a wall time.
func (g *Guard) Samples(now time.Duration) summary.Samples {
	if g == nil {
		return ""
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	g.advance(now)
	return g.all
}

// Hear takes the samples of a total that expects so many nodes.
func (g *Guard) Hear(now time.Duration, fleet summary.Samples, nodes int) {
	if g == nil {
		return
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	g.advance(now)
	g.all, g.nodes = g.all.Plus(fleet.Between(g.today-1, g.today+1)), nodes
	for key, m := range g.metrics {
		if g.review(now, key); m.overflow != nil && m.listed == nil {
			g.list(now, key, m.overflow)
		}
	}
}

// Full returns the metrics that this node writes and whose new series it refuses, in order of name.
func (g *Guard) Full() (names []string) {
	if g == nil {
		return nil
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	for key, m := range g.metrics {
		if m.overflow != nil && g.refuses(key, m, 0) {
			names = append(names, key.String())
		}
	}
	slices.Sort(names)
	return names
}

// advance forgets the series that have not been written since the day before yesterday.
func (g *Guard) advance(now time.Duration) {
	today := uint16(now / day)
	if today == g.today {
		return
	}
	g.today, g.own = today, g.own.Between(today-1, today+1)
	g.all = g.all.Between(today-1, today+1).Plus(g.own)
	for _, m := range g.metrics {
		maps.DeleteFunc(m.written, func(_ uint64, last uint16) bool { return last+1 < today })
	}
}

type series struct {
	key    summary.Key
	labels summary.Labels
}

func seriesOf(key summary.Key, labels summary.Labels) series {
	return series{summary.Key{Kind: key.Kind.Plain(), Name: key.Name}, labels}
}

// Admit returns a write's prepared batches as the node should take them, and leaves them unchanged. If it has new series
// of a full metric, the refusal says so. There are then no batches, unless those that have the series may SkipNewSeries.
func (g *Guard) Admit(now time.Duration, batches []*summary.Batch) (_ []*summary.Batch, refusal *summary.RefusedError) {
	if g == nil {
		return batches, nil
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	g.advance(now)
	var named []summary.Key
	var fresh []series
	var refused map[series]bool
	var first series
	whole := false
	for _, b := range batches {
		for key, labels := range b.Series() {
			if !slices.Contains(g.names, key.Name) {
				continue
			}
			s := seriesOf(key, labels)
			if !slices.Contains(named, key) {
				named = append(named, key)
				g.review(now, s.key)
			}
			switch m := g.metrics[s.key]; {
			case labels.IsEmpty() || m.written[labels.Hash()] == g.today:
			case g.hasRoom(now, m, s, len(fresh)):
				fresh = append(fresh, s)
			case refused == nil:
				first, refused = s, map[series]bool{}
				fallthrough
			default:
				refused[s], whole = true, whole || !b.SkipNewSeries
			}
		}
	}
	if refused != nil {
		if refusal = g.refusal(first, len(refused)); whole {
			return nil, refusal
		}
		batches = slices.Clone(batches)
		for i, b := range batches {
			batches[i] = b.Without(func(key summary.Key, labels summary.Labels) bool { return refused[seriesOf(key, labels)] })
		}
	}
	if named == nil {
		return batches, nil
	}
	g.take(fresh)
	exemption := &summary.Batch{NeverFold: named}
	_ = exemption.Prepare() // The names are valid.
	return append([]*summary.Batch{exemption}, batches...), refusal
}

// review notes whether a metric is full by now.
func (g *Guard) review(now time.Duration, key summary.Key) {
	m := g.metrics[key]
	if m == nil {
		m = &metric{written: map[uint64]uint16{}}
		g.metrics[summary.Key{Kind: key.Kind, Name: g.names[slices.Index(g.names, key.Name)]}] = m
	}
	if !g.all.Full(key) {
		m.overflow = nil
	} else if m.overflow == nil {
		m.overflow = &overflow{readAt: now + rand.N(readSpread*time.Duration(g.nodes)+1) - time.Second, gap: firstGap}
	}
}

// refuses reports whether a full metric takes only the series that the node knows of, once it has taken so many more.
// A flooded one still takes this node's share of the limit unchecked, so that a restart loses nothing.
func (g *Guard) refuses(key summary.Key, m *metric, more int) bool {
	return m.listed != nil || g.all.Fill(key) >= flooded && m.unchecked+more >= key.Kind.SeriesLimit()/max(g.nodes, 4)
}

// hasRoom reports whether a series may be taken, beside so many others of its write.
func (g *Guard) hasRoom(now time.Duration, m *metric, s series, beside int) bool {
	hash := s.labels.Hash()
	if _, written := m.written[hash]; written || m.overflow == nil {
		return true
	}
	if _, listed := slices.BinarySearch(m.listed, hash); listed {
		return true
	}
	g.list(now, s.key, m.overflow)
	return !g.refuses(s.key, m, beside)
}

// list reads a metric's series from the fleet's history, if that is due.
func (g *Guard) list(now time.Duration, key summary.Key, o *overflow) {
	if o.reading || now < o.readAt {
		return
	}
	before, own := o.listed, slices.Collect(maps.Keys(g.metrics[key].written))
	o.reading, o.readAt = true, now+o.gap+rand.N(readSpread*time.Duration(g.nodes)+1)
	g.read(key, func(history *summary.Metric) {
		listed := before
		if history != nil { // Inside a cut a read may find less, so it only adds.
			listed = slices.Grow(slices.Concat(before, own), len(history.Series)+1)
			for i := range history.Series {
				listed = append(listed, history.Series[i].Labels.Hash())
			}
			slices.Sort(listed)
			listed = slices.Clone(slices.Compact(listed))
		}
		g.mu.Lock()
		defer g.mu.Unlock()
		o.reading, o.listed = false, listed
		if history != nil {
			if o.isSettled = len(listed) == len(before); o.isSettled {
				o.gap = min(2*o.gap, lastGap)
			} else {
				o.gap, g.hasListed = firstGap, true
			}
		}
	})
}

func (g *Guard) take(fresh []series) {
	var samples summary.Samples
	for _, s := range fresh {
		m, hash := g.metrics[s.key], s.labels.Hash()
		if _, written := m.written[hash]; !written && m.overflow != nil {
			m.unchecked++
		}
		m.written[hash], samples = g.today, samples.Plus(summary.SampleOf(s.key, s.labels, g.today))
	}
	g.own, g.all = g.own.Plus(samples), g.all.Plus(samples)
}

func (g *Guard) refusal(first series, count int) *summary.RefusedError {
	detail := fmt.Sprintf("it is named in --never-fold, and has had over %d series since yesterday began in UTC. ", first.key.Kind.SeriesLimit())
	isSettled := g.metrics[first.key].isSettled
	if isSettled {
		detail += "It takes only those that this node has found in the history, and not"
	} else {
		detail += "This node is still reading which those are, and so far cannot take"
	}
	if detail += fmt.Sprintf(" %.200s", first.labels); count > 1 {
		detail += fmt.Sprintf(" and %d more", count-1)
	}
	return &summary.RefusedError{Key: first.key, Cause: summary.ErrFull, Detail: detail, Series: count, MayPass: !isSettled}
}
