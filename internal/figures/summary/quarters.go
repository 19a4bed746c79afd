package summary

import (
	"cmp"
	"slices"

	"peerstat/internal/base/ident"
	"peerstat/internal/base/wire"
)

// Days begin on a quarter-hour in every time zone. So in an hour's period or window, each series of a counter says how much of
// it lies in each quarter. Those amounts are the series' digest, and so follow it through sums and folding.

// Quarters is how many parts an hour's counters have.
const Quarters = 4

// amounts is the digest of such a series. If they add up to less than its weight, the rest came without them, and it cannot be cut.
// They are encoded after the summary, where most readers skip them.
type amounts [Quarters]uint128

func (*amounts) append(b []byte) []byte  { return b }
func (*amounts) size() int               { return counterSize }
func (*amounts) entries() int            { return 0 }
func (a *amounts) pack() digest          { return a }
func (a *amounts) unpack() digest        { return a }
func (a *amounts) prune(_, _ int) digest { return a }

func (*amounts) merge(parts []*Figures) digest { return sumAmounts(parts) }

// wholly is the digest of a series that lies wholly in one quarter, as all do in a minute. It takes no memory.
type wholly uint8

func (wholly) append(b []byte) []byte        { return b }
func (wholly) size() int                     { return counterSize }
func (wholly) entries() int                  { return 0 }
func (q wholly) pack() digest                { return q }
func (q wholly) unpack() digest              { return q }
func (q wholly) prune(_, _ int) digest       { return q }
func (wholly) merge(parts []*Figures) digest { return sumAmounts(parts) }

func sumAmounts(parts []*Figures) digest {
	if q, ok := parts[0].digest.(wholly); ok && !slices.ContainsFunc(parts[1:], func(f *Figures) bool { return f.digest != digest(q) }) {
		return q
	}
	sum := new(amounts)
	for _, part := range parts {
		for i, amount := range part.amounts() {
			sum[i] = sum[i].plus(amount)
		}
	}
	return sum
}

func (a amounts) sum(from, to int) (sum uint128) {
	for _, amount := range a[from:to] {
		sum = sum.plus(amount)
	}
	return sum
}

// counterSize estimates the bytes of a counter's encoded figures.
const counterSize = 3

// isWeightOnly reports whether the figures are a counter's, or have no readings.
func (f *Figures) isWeightOnly() bool {
	switch f.digest.(type) {
	case nil, wholly, *amounts:
		return true
	}
	return false
}

func (f *Figures) amounts() (a amounts) {
	switch d := f.digest.(type) {
	case wholly:
		a[d] = f.weight
	case *amounts:
		a = *d
	}
	return a
}

// digest returns the least that says as much as some amounts, which add up to a weight.
func (a amounts) digest(weight uint128) digest {
	if q := slices.Index(a[:], weight); q >= 0 {
		return wholly(q)
	}
	return new(a)
}

// eachFigures yields those of each series, or else the metric's own.
func (m *Metric) eachFigures(yield func(*Figures) bool) {
	if m.Series == nil {
		yield(&m.Figures)
	}
	for i := range m.Series {
		if !yield(&m.Series[i].Figures) {
			return
		}
	}
}

// hasAmounts reports whether a metric is a counter all of whose weight lies in known quarters.
func (m *Metric) hasAmounts() bool {
	for f := range m.eachFigures {
		if m.Kind != Counter || f.amounts().sum(0, Quarters) != f.weight {
			return false
		}
	}
	return true
}

// withAmounts returns a summary, which may be nil, with another digest for its counters' series.
func (s *Summary) withAmounts(d digest) *Summary {
	if s == nil {
		return nil
	}
	s = s.Select(Named(nil))
	for i := range s.Metrics {
		if m := &s.Metrics[i]; m.Kind == Counter {
			m.Series = slices.Clone(m.Series)
			for f := range m.eachFigures {
				f.digest = d
			}
		}
	}
	return s
}

// NoQuarter is for counters that are not to say which quarters they lie in.
const NoQuarter = -1

func (s *Summary) inQuarter(quarter int) *Summary {
	if quarter == NoQuarter {
		return s.withAmounts(nil)
	}
	return s.withAmounts(wholly(quarter))
}

// InQuarter returns the period with counters that say that all of them lies in one quarter of their hour.
func (p *Period) InQuarter(quarter int) *Period {
	placed := *p
	for i, shard := range p.slices {
		placed.slices[i].figures = shard.figures.inQuarter(quarter)
	}
	return &placed
}

// InQuarter is Period.InQuarter for a window.
func (w *Window) InQuarter(quarter int) *Window {
	return w.each(func(s *Summary) *Summary { return s.inQuarter(quarter) })
}

// Cut is a run of an hour's quarters, from From up to To, and the first and the last epoch of those.
type Cut struct {
	From, To    int
	First, Last int64
}

// Cut returns the counters of some quarters of an hour's period, and no other metric. It reports false if any cannot be cut.
func (p *Period) Cut(c Cut) (*Period, bool) {
	first, last := p.Span()
	if first, last = max(first, c.First), min(last, c.Last); first > last {
		return Empty(c.First), true
	}
	from, to := first-p.first, last+1-p.first
	part, isExact := &Period{first: first, nodes: p.nodes[from:to], debtors: p.debtors, coarse: p.coarse}, true
	if p.covers != nil {
		part.covers = p.covers[from:to]
	}
	part.sure = p.sure.each(func(covers []ident.Ranges) []ident.Ranges { return covers[from:to] })
	for i, shard := range p.slices {
		figures, ok := shard.figures.cut(Cut{c.From, c.To, first, last})
		part.slices[i], isExact = periodMetricShard{figures, map[Key]timeline[reporters]{}}, isExact && ok
		for key, counts := range shard.reporters {
			if !p.coarse {
				counts = counts.cut(int(from), int(to))
			}
			part.slices[i].reporters[key] = counts
		}
	}
	return part, isExact
}

// Cut is Period.Cut for a window, given the census of those quarters. The metrics keep the whole hour's counts of nodes.
func (w *Window) Cut(c Cut, census Census) (*Window, bool) {
	part, isExact := &Window{Census: census, lowest: w.lowest}, true
	for i, s := range w.slices {
		var ok bool
		part.slices[i], ok = s.cut(c)
		isExact = isExact && ok
		for j := range cmp.Or(part.slices[i], new(Summary)).Metrics {
			m := &part.slices[i].Metrics[j]
			m.dated = m.dated.within(census)
		}
	}
	return part, isExact
}

func (s *Summary) cut(c Cut) (*Summary, bool) {
	if s == nil {
		return nil, true
	}
	part := s.Select(func(k Key) bool { return k.Kind == Counter })
	part.Head = spanHead(c.First, c.Last)
	for i := range part.Metrics {
		m := &part.Metrics[i]
		if !m.hasAmounts() {
			return nil, false
		}
		if m.cut(c); m.dated.from > c.Last {
			m.dated = dated{}
		}
	}
	return part, true
}

// cut leaves out the series that lie wholly in other quarters, unless all do.
func (m *Metric) cut(c Cut) {
	inside := func(f Figures) Figures { return Figures{Nodes: f.Nodes, weight: f.amounts().sum(c.From, c.To)} }
	if m.Series == nil {
		m.Figures = inside(m.Figures)
		return
	}
	var series []Series
	var folded uint128
	isEmpty := !slices.ContainsFunc(m.Series, func(s Series) bool { return !inside(s.Figures).weight.isZero() })
	for _, s := range m.Series {
		part := Series{s.Labels, inside(s.Figures)}
		if isEmpty || !part.weight.isZero() || s.weight.isZero() {
			series = append(series, part)
		}
		if s.Folded() {
			folded = folded.plus(part.weight)
		}
	}
	if m.setSeries(series, m.Nodes); len(series) == 1 && series[0].Labels.IsEmpty() {
		m.Series = nil
	}
	m.folds = foldsWithin(m.folds, folded)
}

// foldsWithin returns the folds of a part of a metric, whose folded series weigh so much. No value can have lost more than that.
func foldsWithin(folds []fold, most uint128) (within []fold) {
	if most.isZero() {
		return nil
	}
	for _, f := range folds {
		part := fold{label: f.label, floor: f.floor.least(most)}
		for _, c := range f.credits {
			if lost := f.floor.minus(c.amount); lost.compare(part.floor) < 0 {
				part.credits = append(part.credits, credit{c.pair, part.floor.minus(lost)})
			}
		}
		within = append(within, part)
	}
	return within
}

// encodeAmounts returns those of a metric shard's counters, or nil if none has any. Each metric gives how many it has skipped since the last.
// Each series gives its amounts in order, up to the one that leaves nothing, and never the last.
func encodeAmounts(s *Summary) (b []byte) {
	next := 0
	for i := range s.Metrics {
		m := &s.Metrics[i]
		if m.weight.isZero() || !m.hasAmounts() {
			continue
		}
		b, next = wire.AppendInt(b, i-next), i+1
		for f := range m.eachFigures {
			a, rest := f.amounts(), f.weight
			for q := 0; q < Quarters-1 && !rest.isZero(); q++ {
				b, rest = a[q].append(b), rest.minus(a[q])
			}
		}
	}
	return b
}

// readAmounts reads up to the end of a section.
func readAmounts(r *wire.Reader, s *Summary) {
	for next := 0; r.Len() > 0 && r.Err() == nil; next++ {
		if next += r.Int(len(s.Metrics)); next >= len(s.Metrics) || s.Metrics[next].Kind != Counter {
			r.Fail("quarter-hours of no counter")
			return
		}
		for f := range s.Metrics[next].eachFigures {
			a, rest := amounts{}, f.weight
			for q := 0; q < Quarters-1 && !rest.isZero(); q++ {
				if a[q] = readUint128(r); a[q].compare(rest) > 0 {
					r.Fail("a quarter has more than its hour")
					return
				}
				rest = rest.minus(a[q])
			}
			a[Quarters-1] = rest
			f.digest = a.digest(f.weight)
		}
	}
}
