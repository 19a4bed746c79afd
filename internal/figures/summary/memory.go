package summary

import "slices"

// The ceilings on metrics, series and labels multiply to gigabytes. So there is one on the memory of all series together,
// which holds for a node's readings of an epoch, for any sum of summaries, and for a period across its metric shards.
// Metrics fold to keep within it, so no total changes. Those that never fold have a ceiling of their own.
const (
	// exactMemory is for the metrics that stay exact. It admits a counter of 250,000 series with 134 bytes of labels each,
	// or 250,000 counter series and 20,000 distributions that each have a UUID as a label's value.
	exactMemory = 64 << 20
	// foldedMemory is what the other metrics share.
	foldedMemory = 8 << 20
	// What a series takes beside its text, a digest beside its size, a packed one likewise, and a fold's credit.
	seriesMemory, digestMemory, packedMemory, creditMemory = 96, 160, 48, 32
	// metricMemory is what a metric takes beside its series. The ceilings on names bound that.
	metricMemory = 320
)

var memoryBudgets = budgets{exact: exactMemory, all: exactMemory, folded: foldedMemory}

// memory returns what the metric's series take of the ceiling. An hour's quarters are free, or it would fold where its minutes do not.
func (m *Metric) memory() int {
	bytes := 0
	for i := range m.Series {
		s := &m.Series[i]
		if bytes += s.Labels.memory(); !s.isWeightOnly() {
			bytes += memoryOf(s.digest)
		}
	}
	for _, f := range m.folds {
		bytes += creditMemory * len(f.credits)
	}
	return bytes
}

// usualText is the most that each series of a counter at its ceilings has. Text beyond that counts threefold:
// it is in each encoding too, of which an epoch has several at once.
const usualText = maxMetricLabels / maxWindowSeries

// memory returns what a series with these labels takes of the ceiling, beside its digest.
func (l Labels) memory() int { return seriesMemory + len(l.text) + 2*max(len(l.text)-usualText, 0) }

func memoryOf(d digest) int {
	if _, isPacked := d.(*packedSpread); isPacked {
		return packedMemory + d.size()
	}
	return digestMemory + d.size()
}

// churning reports whether a sum of so many series, whose parts had some in all and some in the largest, mostly gained new ones, and many.
// Such a metric gives way first, since it would not stay exact for long.
func churning(series, given, largest int) bool {
	return series > sampled && 2*(given-series) < given-largest
}

// foldToMemory keeps some summaries within the ceiling together. They may be nil, and must not be shared yet.
func foldToMemory(p plan, summaries ...*Summary) {
	metrics, demands, all := p.memoryDemands(summaries)
	if all <= exactMemory {
		return
	}
	for i, m := range metrics {
		if m.tighten(p) {
			demands[i].extra = m.memory()
		}
	}
	for _, d := range allot(demands, memoryBudgets) {
		m := metrics[d.metric]
		// The series that stay may be larger than the mean, so one fold may not do.
		for bytes, before := m.memory(), 0; bytes > d.extra+d.extra/4 && m.mayFold() && bytes != before; before, bytes = bytes, m.memory() {
			m.fold(roomFor(m.cost(), bytes, d.extra), p)
			for i := range m.folds {
				m.folds[i].credits = slices.Clone(m.folds[i].credits)
			}
			m.copyText()
		}
	}
}

// memoryDemands returns the metrics that could fold, what each takes, and what all do.
func (p plan) memoryDemands(summaries []*Summary) (metrics []*Metric, demands []demand, all int) {
	for _, s := range summaries {
		for i := 0; s != nil && i < len(s.Metrics); i++ {
			if m := &s.Metrics[i]; len(m.Series) > 1 && !m.neverFolds {
				d := demand{metric: len(metrics), extra: m.memory(), offends: m.folds != nil, established: !m.churns && (m.established || p.window)}
				metrics, demands, all = append(metrics, m), append(demands, d), all+d.extra
			}
		}
	}
	return metrics, demands, all
}

// tightBudget is the bytes of a series' sketch at which 20,000 of them fit a summary with room to spare.
// A sum may have left one with up to hardDataBudget, where pruning it to seriesBudget would have been too coarse.
const tightBudget = 1200

// tighten prunes the sketches of a metric's series to tightBudget, as far as their error targets allow, which costs less than folding does.
// It reports whether any has shrunk.
func (m *Metric) tighten(p plan) (shrunk bool) {
	series := m.Series
	for i := range m.Series {
		f := m.Series[i].Figures
		if m.Kind.Plain() != Distribution && m.Kind != Gauge || f.digest == nil || f.digest.size() <= tightBudget+tightBudget/8 {
			continue
		}
		f.prune(tightBudget, p.prunedFor(m.Nodes))
		if f.pack(); f.digest.size() < series[i].digest.size() {
			if !shrunk {
				series, shrunk = slices.Clone(series), true
			}
			series[i].Figures = f
		}
	}
	if shrunk {
		m.setSeries(series, m.Nodes)
	}
	return shrunk
}

// prunedFor returns the nodes for which sum prunes a metric that so many have reported. See sketch.Sketch.Prune.
func (p plan) prunedFor(nodes int) int {
	switch {
	case p.period:
		return p.nodeEpochs
	case p.window, p.read:
		return MaxNodes
	}
	return nodes
}

// roomFor returns the cost to which series that take some bytes must fold, to take only a share of those.
func roomFor(cost, bytes, share int) int {
	return max(int(int64(cost)*int64(share)/int64(bytes)), 1)
}

// memory is Metric.memory for what the tally will become, but for its loose readings. A gauge's cannot fold before the close, and take none.
func (t *tally) memory() int {
	if t.Kind == Gauge || t.neverFolds || len(t.cells) < 2 {
		return 0
	}
	return t.bytes + t.packed + len(t.cells)*digestMemory*oneIf(t.Kind.Plain() != Counter)
}

// count adds a tally's memory to that of the readings, or with a sign of -1 takes it off.
func (r *Readings) count(t *tally, sign int) {
	r.memory, r.loose = r.memory+sign*t.memory(), r.loose+sign*t.loose
}

// looseMemory is how much a node's distributions keep of an epoch's readings as they came. Past it, those that get more are pruned before the close.
const looseMemory = 48 << 20

// mostLoose returns how many bytes of such readings one series may have, or zero for any number.
func (r *Readings) mostLoose(kind Kind) int {
	if r.loose <= looseMemory {
		return 0
	}
	return looseMemory / (1 + r.kinds[kind].extra + len(r.tallies))
}

// foldToMemory keeps the readings within the ceiling. It folds only once they have gained half of foldedMemory, so the work for each series is constant.
func (r *Readings) foldToMemory() {
	if r.memory <= max(exactMemory, r.foldedTo+foldedMemory/2) {
		return
	}
	tallies := r.sorted(Kinds()...)
	demands := make([]demand, len(tallies))
	for i, t := range tallies {
		demands[i] = demand{metric: i, extra: t.memory(), offends: t.folds != nil, established: t.established}
	}
	for _, d := range allot(demands, memoryBudgets) {
		t := tallies[d.metric]
		r.foldTally(t, roomFor(t.cost, t.memory(), d.extra))
	}
	r.foldedTo = r.memory
}

// Held estimates the memory that the readings take, but for gauges' series and those that never fold.
func (r *Readings) Held() int { return r.memory + r.loose + metricMemory*len(r.tallies) }

// Held estimates the memory that the period's figures take, more quickly than Memory does.
func (p *Period) Held() (bytes int) {
	for _, shard := range p.slices {
		bytes += shard.figures.held()
	}
	return bytes
}

// Held is Period.Held for a window.
func (w *Window) Held() (bytes int) {
	for _, s := range w.slices {
		bytes += s.held()
	}
	return bytes
}

func (s *Summary) held() (bytes int) {
	for i := 0; s != nil && i < len(s.Metrics); i++ {
		bytes += metricMemory + s.Metrics[i].memory()
	}
	return bytes
}
