package summary

import (
	"cmp"
	"slices"
	"strings"

	"peerstat/internal/figures/sketch"
)

// demand is what one metric's series ask of their kind's budget. Each metric has one
// series free, so that a flood of names takes nothing from the labelled ones.
type demand struct {
	metric int
	extra  int
	// offends is set if the metric has folded before, or has over maxMetricLabels.
	offends     bool
	established bool
	// labels counts those of all its series, where they have a budget.
	labels int
}

// budgets are how many series one metric of a kind keeps exact, and how many the metrics that do not fit share.
type budgets struct {
	exact, folded int
	// all, if not zero, is the room of all the metrics that stay exact. Otherwise that is fullMetrics times exact.
	all int
	// labels, if not zero, is how many the series of all the metrics that stay exact may have.
	labels int
}

// fullMetrics is how many metrics of a kind may be at their limit at once, as far as exactMemory allows.
const fullMetrics = 4

func (k Kind) nodeSeries() budgets {
	return cmp.Or(kinds[k].nodeSeries, budgets{exact: k.NodeLimit(), folded: k.NodeLimit()})
}

func (k Kind) networkSeries() budgets {
	return cmp.Or(kinds[k].networkSeries, budgets{exact: k.NetworkLimit(), folded: k.NetworkLimit()})
}

// SeriesLimit returns how many series one metric of the kind keeps exact in the fleet.
func (k Kind) SeriesLimit() int { return k.networkSeries().exact }

// allot returns the demands that have to be cut, each with its new extra.
//
// A metric is judged by its own series: it stays as it is unless it is over the limit, and those that are
// share a smaller budget equally. Only when the rest pass fullMetrics times the limit do some of them give way: the new first, and then the largest.
func allot(demands []demand, b budgets) (cut []demand) {
	slices.SortStableFunc(demands, func(a, b demand) int {
		return cmp.Or(oneIf(b.established)-oneIf(a.established), a.extra-b.extra)
	})
	var rest []demand
	room, labels, budget := cmp.Or(b.all, fullMetrics*b.exact), b.labels, b.folded
	for _, d := range demands {
		if !d.offends && d.extra <= min(b.exact, room) && (b.labels == 0 || d.labels <= labels) {
			room, labels = room-d.extra, labels-d.labels
		} else {
			rest = append(rest, d)
		}
	}
	slices.SortStableFunc(rest, func(a, b demand) int { return a.extra - b.extra })
	for i, d := range rest {
		if share := budget / (len(rest) - i); d.extra > share {
			d.extra = share
			cut = append(cut, d)
		}
		budget -= d.extra
	}
	return cut
}

// fold brings each kind's series within its budget.
func (s *Summary) fold(budget func(Kind) budgets, p plan) {
	var demands [knownKinds][]demand
	for i := range s.Metrics {
		if m := &s.Metrics[i]; m.Series != nil && !m.neverFolds {
			demands[m.Kind] = append(demands[m.Kind], demand{i, m.cost() - 1, m.folds != nil || m.labelBytes() > maxMetricLabels, m.established, 0})
		}
	}
	for kind := range knownKinds {
		for _, d := range allot(demands[kind], budget(kind)) {
			s.Metrics[d.metric].fold(1+d.extra, p)
		}
	}
}

// foldToShare is fold for when counters and distributions may keep only some share of their series exact, but at least a fifth.
func (s *Summary) foldToShare(part, whole int64, p plan) {
	s.fold(func(kind Kind) budgets {
		b := p.series(kind)
		if kind == Counter || kind == Distribution {
			b.exact = max(int(int64(b.exact)*min(part, whole)/whole), b.exact/5)
		}
		return b
	}, p)
}

// fullRegions is how many regions' parts a root can take in within an epoch, if each has a metric at its limit.
const fullRegions = 8

// FitRegion folds a new sum of some of a region's nodes to that region's share of what the root can take in. The summary must not be shared yet.
func (s *Summary) FitRegion(regionNodes, fleetNodes int) {
	if fullRegions*regionNodes < fleetNodes {
		s.foldToShare(int64(fullRegions*regionNodes), int64(fleetNodes), plan{})
	}
}

func (m *Metric) labelBytes() (bytes int) {
	for i := range m.Series {
		bytes += len(m.Series[i].Labels.text)
	}
	return bytes
}

func (m *Metric) cost() (cost int) {
	for i := range m.Series {
		cost += m.Series[i].Labels.cost()
	}
	return cost
}

// mayFold reports whether folding to half its cost would make the metric smaller.
func (m *Metric) mayFold() bool {
	return len(m.Series) > 1 || len(m.Series) == 1 && m.Series[0].Labels != collapsed
}

// maxCensus is about the most labels, counted series by series, that a node's gauge folds at once. Each takes up to 120 bytes.
const maxCensus = 50_000

// fold replaces the metric's series by ones that cost at most room.
func (m *Metric) fold(room int, p plan) {
	series := m.Series
	if m.Kind == Gauge && m.Nodes == 1 && m.folds == nil {
		// A node's gauges come to the close with every series, so they are folded a part at a time.
		series = nil
		for rest := m.Series; len(rest) > 0; {
			n := partOf(rest, room)
			series, rest = p.sumSeries(false, 1, series, rest[:n]), rest[n:]
			if len(rest) > 0 {
				series = m.foldSeries(series, room, p)
			}
		}
	}
	m.setSeries(m.foldSeries(series, room, p), m.Nodes)
}

// partOf returns how many of the series have maxCensus labels, but at least so many.
func partOf(series []Series, least int) int {
	labels := 0
	for i := range series {
		labels += series[i].Labels.count()
		if labels > maxCensus && i >= least {
			return i
		}
	}
	return len(series)
}

// foldSeries returns what folding leaves of a sorted list, and adds what that loses to the metric's folds.
func (m *Metric) foldSeries(series []Series, room int, p plan) []Series {
	labels, weight := make([]Labels, len(series)), func(i int) uint128 { return series[i].weight }
	for i := range series {
		labels[i] = series[i].Labels
	}
	m.folds = foldLabels(labels, weight, ceilingsOf(m.Kind, len(series), func(i int) ceiling { return series[i].ceiling() }), m.folds, room)

	kept, moved := make([]int32, 0, len(series)), make([]int32, 0, len(series))
	for i := range int32(len(series)) {
		if series[i].Labels == labels[i] {
			kept = append(kept, i)
		} else {
			moved = append(moved, i)
		}
	}
	slices.SortFunc(moved, func(i, j int32) int { return cmp.Or(strings.Compare(labels[i].text, labels[j].text), int(i-j)) })
	r := newRuns(len(series))
	for _, list := range [][]int32{kept, moved} {
		r.addList(len(list), func(i int) (*Labels, *Figures) { return &labels[list[i]], &series[list[i]].Figures })
	}
	return r.sum(p, false, m.Nodes)
}

const (
	// absencesRoom is the part of a summary's size that is kept for dropped names and cuts.
	absencesRoom = 12_000
	// maxMetricLabels bounds the text of one metric's labels, and maxAllLabels that of a summary's, which its dictionary hides.
	maxMetricLabels = 32 << 20
	maxAllLabels    = fullMetrics * maxMetricLabels
)

// shed folds or drops the largest metrics until the summary is within its ceilings, and
// returns the keys of those dropped. The size of a sketch has no proved bound; this is
// what makes MaxSize hold all the same.
func (s *Summary) shed(p plan) (dropped []Key) {
	limit := MaxSize - absencesRoom
	if p.headline {
		limit = MaxHeadlineSize - absencesRoom
	}
	for {
		var all bulk
		for i := range s.Metrics {
			all.add(&s.Metrics[i])
		}
		if all.longest > sketch.MaxEntries {
			dropped = s.drop(dropped, func(m *Metric) bool { return new(bulk).add(m).longest > sketch.MaxEntries })
			continue
		}
		if all.ceiling() <= limit || all.labels <= maxAllLabels && all.besideLabels()+s.labelsAtMost() <= limit {
			return dropped
		}
		excess := max(len(s.Append(nil))-limit, all.labels-maxAllLabels)
		if excess <= 0 {
			return dropped
		}
		dropped = append(dropped, s.lose(excess, limit, p)...)
	}
}

// lose takes one step towards saving excess bytes, and returns the keys of any metrics that it has dropped.
func (s *Summary) lose(excess, limit int, p plan) []Key {
	if s.forgetNodes(excess) {
		return nil
	}
	tightened := false
	for i := 0; i < len(s.Metrics) && !p.headline; i++ {
		tightened = s.Metrics[i].tighten(p) || tightened
	}
	if tightened {
		return nil
	}
	victims := s.shrink(excess, limit, p)
	return s.drop(nil, func(m *Metric) bool { return victims[m.Key] })
}

// drop removes some metrics, and appends their keys.
func (s *Summary) drop(keys []Key, gone func(*Metric) bool) []Key {
	s.Metrics = slices.DeleteFunc(s.Metrics, func(m Metric) bool {
		isGone := gone(&m)
		if isGone {
			keys = append(keys, m.Key)
		}
		return isGone
	})
	return keys
}

// forgetNodes saves about excess bytes by dropping the largest rankings, and reports whether there were any.
// It spares those that are only a few names and numbers.
func (s *Summary) forgetNodes(excess int) (dropped bool) {
	var large []*Metric
	for i := range s.Metrics {
		if s.Metrics[i].rankingSize() > perNode*TopNodes {
			large = append(large, &s.Metrics[i])
		}
	}
	slices.SortStableFunc(large, func(a, b *Metric) int { return b.rankingSize() - a.rankingSize() })
	for i := 0; i < len(large) && excess > 0; i++ {
		excess, large[i].ranking = excess-large[i].rankingSize(), nil
	}
	return large != nil
}

// shrink saves about excess bytes. It halves large labelled metrics first: those that have folded before, and last those
// that should never. Then it halves any other that has labels to lose, since a metric that is dropped loses its total too.
// Only then does it pick metrics to drop: the largest sketches that are not established, and last any others.
func (s *Summary) shrink(excess, limit int, p plan) (victims map[Key]bool) {
	type candidate struct {
		*Metric
		class, size int
	}
	const folded, toFold, neverFolds, small, smallNeverFolds, newSketch, other = 0, 1, 2, 3, 4, 5, 6
	candidates := make([]candidate, len(s.Metrics))
	for i := range s.Metrics {
		c := candidate{&s.Metrics[i], other, s.Metrics[i].Size()}
		switch large := len(c.Series) > 1 && c.size > min(limit/64, 128<<10); {
		case large && c.folds != nil:
			c.class = folded
		case large && !c.neverFolds:
			c.class = toFold
		case large:
			c.class = neverFolds
		case !p.headline && c.mayFold():
			c.class = small + oneIf(c.neverFolds)
		case c.Kind.Plain() != Counter && p.rank(c.Key, c.established) >= newcomer:
			c.class = newSketch
		}
		candidates[i] = c
	}
	slices.SortStableFunc(candidates, func(a, b candidate) int { return cmp.Or(a.class-b.class, b.size-a.size) })
	victims = map[Key]bool{}
	for _, c := range candidates {
		if excess <= 0 || c.class != candidates[0].class {
			break
		}
		if excess -= c.size; c.class <= smallNeverFolds {
			c.fold(c.cost()/2, p)
			excess += c.Size()
		} else {
			victims[c.Key] = true
		}
	}
	return victims
}

// bulk counts what metrics are made of.
type bulk struct {
	metrics, series, credits, labels, sums, thresholds, marks int
	longest                                                   int // sketch, in thresholds
}

func (b *bulk) add(m *Metric) *bulk {
	b.metrics, b.marks = b.metrics+1, b.marks+len(m.senders.marks)+m.ages.size()
	for _, f := range m.folds {
		b.credits += 3 + len(f.credits) + len(f.tail)
	}
	if r := m.ranking; r != nil && !m.ranksOnlyItself() {
		b.credits += 1 + len(r.rest.stairs)
		for i := range r.nodes {
			b.marks += len(r.nodes[i].name)
			b.addFigures(&r.nodes[i].Figures)
		}
	}
	if m.Series == nil {
		b.addFigures(&m.Figures)
	}
	for i := range m.Series {
		b.labels += len(m.Series[i].Labels.text)
		b.addFigures(&m.Series[i].Figures)
	}
	return b
}

func (b *bulk) addFigures(f *Figures) {
	if b.series++; !f.isWeightOnly() {
		n := f.digest.entries()
		b.sums, b.thresholds, b.longest = b.sums+1, b.thresholds+n, max(b.longest, n)
	}
}

// minPair is the least text that a label takes.
const minPair = 4

// perPair bounds what a series' label takes encoded, beyond its text.
const perPair = 8

// ceiling is a quick bound on the encoded size.
func (b *bulk) ceiling() int { return b.besideLabels() + b.labels + perPair*(b.labels/minPair) }

func (b *bulk) besideLabels() int {
	return 900*(1+b.metrics) + 28*b.series + 48*b.credits + 340*b.sums + 48*b.thresholds + b.marks
}

// labelsAtMost is a closer bound on what the labels take encoded. To find that by encoding takes more memory than the summary does.
// The dictionary spells only the part of a value that no other begins with, so that is at most what the series before does not share.
func (s *Summary) labelsAtMost() (bytes int) {
	for i := range s.Metrics {
		var previous Labels
		for _, series := range s.Metrics[i].Series {
			_, fresh := series.Labels.after(previous)
			above := previous.text[len(series.Labels.text)-len(fresh.text):]
			bytes += len(fresh.text)
			for name, value := range fresh.All() {
				if bytes += perPair; above == "" {
					continue
				}
				nameAbove, valueAbove, rest := cutLabel(above)
				if above = rest; name == nameAbove {
					bytes -= len(name) + sharedLength(value, valueAbove)
				}
			}
			previous = series.Labels
		}
	}
	return bytes
}

// Size estimates the bytes that the metric adds to an encoded summary.
func (m *Metric) Size() int {
	return m.sizeInTotal() + m.rankingSize()
}

// sizeInTotal is Size without the ranking, which the fleet's total lacks.
func (m *Metric) sizeInTotal() int {
	size := 4 + len(m.Name) + len(m.senders.marks) + m.ages.size()
	for _, f := range m.folds {
		size += 2*len(f.credits) + 8*len(f.tail)
	}
	if m.Series == nil {
		return size + m.figuresSize()
	}
	previous := ""
	for i := range m.Series {
		// Most of what differs from the previous series is in the dictionary already.
		text := m.Series[i].Labels.text
		size, previous = size+3+(len(text)-sharedLength(previous, text))/4+m.Series[i].figuresSize(), text
	}
	return size
}

func (f *Figures) figuresSize() int {
	if f.digest == nil {
		return counterSize
	}
	return f.digest.size()
}

// Memory estimates the bytes that the summary takes decoded. For counters that is twenty times its Size.
func (s *Summary) Memory() int {
	const perMetric, perSeries, perSpread, perCredit = 160, 64, 160, 32
	bytes := s.Size()
	for i := range s.Metrics {
		m := &s.Metrics[i]
		bytes += perMetric + perSeries*len(m.Series)
		if m.digest != nil {
			bytes += perSpread * (1 + len(m.Series))
		}
		for j := range m.Series {
			bytes += len(m.Series[j].Labels.text)
		}
		if m.ranking != nil {
			bytes += (perSeries + perSpread) * len(m.ranking.nodes)
		}
		for _, f := range m.folds {
			bytes += perCredit * len(f.credits)
		}
	}
	return bytes
}

// Size estimates the bytes of the summary's encoding, without building it.
func (s *Summary) Size() int {
	size := 32
	for i := range s.Metrics {
		size += s.Metrics[i].Size()
	}
	return size
}
