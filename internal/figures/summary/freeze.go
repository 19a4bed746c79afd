package summary

import (
	"slices"

	"peerstat/internal/base/ident"
)

// Origin is the process and epoch that readings belong to.
type Origin struct {
	ID      ident.ID
	Name    string // at most ident.MaxName bytes
	Boot    uint32
	Epoch   int64
	Leaving bool
	// Stopping says that the process stops cleanly before the close. It is then
	// incomplete on all its metrics but gauges, those of the previous epoch too, and on a gauge that lacked series then or has fewer now.
	Stopping bool
	// Clones is how many other processes are known to use the node's identity.
	Clones int
}

// Freeze returns the node's summary of itself, and puts its names on the Roster.
// Later writes do not change it.
func (r *Readings) Freeze(o Origin) *Summary { return r.freeze(o, true) }

// FreezeHeadline returns what Freeze and then Headline would, without the long work on labelled series.
// If there are any, it leaves that to rest, which returns what Freeze would and touches only the readings.
// They must not be used again, so that rest can run beside the caller. Otherwise rest is quick.
func (r *Readings) FreezeHeadline(o Origin, established Names) (headline *Summary, rest func() *Summary) {
	s := r.freeze(o, false)
	if !s.hasLabels() {
		return s.Headline(established), func() *Summary { return s }
	}
	detached := *r
	detached.Roster = nil
	return s.Headline(established), func() *Summary { return detached.Freeze(o) }
}

// freeze leaves labelled metrics empty unless it is to make their series.
func (r *Readings) freeze(o Origin, labelled bool) *Summary {
	s := &Summary{
		Head: Head{
			Epoch:       o.Epoch,
			Prefix:      o.ID.Prefix(ident.LeafDepth),
			Counted:     1,
			Leaving:     oneIf(o.Leaving),
			Stopping:    oneIf(o.Stopping),
			Incomplete:  oneIf(r.lost || r.moreRefused),
			Clones:      min(o.Clones, MaxNodes),
			Fingerprint: o.ID.Mark(o.Boot, o.Epoch),
		},
		Metrics: make([]Metric, 0, len(r.tallies)),
	}
	if o.Stopping && r.Roster != nil {
		r.flagUnfinished(o.Epoch)
	}
	if r.lostAny {
		r.flagAll(o.Epoch)
	}
	if labelled {
		r.foldAll() // before the sketches are pruned
	}
	refusals := Summary{MoreDropped: r.moreRefused}
	for _, key := range r.refused {
		if t := r.tallies[key]; t != nil {
			t.incomplete = true
			continue
		}
		if refusals.refusers == nil {
			refusals.refusers = map[Key]int{}
		}
		refusals.Dropped, refusals.refusers[key] = append(refusals.Dropped, key), 1
	}
	for _, t := range r.sorted(Kinds()...) {
		var m Metric
		if labelled || !slices.ContainsFunc(t.cells, func(c cell) bool { return !c.doubted && !c.labels.IsEmpty() }) {
			m = t.freeze(o)
		} else {
			m = Metric{Key: t.Key, Figures: Figures{Nodes: 1}, Series: []Series{}}
		}
		if m.Nodes > 0 || m.Incomplete > 0 {
			m.senders = sendersOf(r.marks[t.Key])
			s.Metrics, s.Feeding = append(s.Metrics, m), max(s.Feeding, m.Nodes)
		}
	}
	var left []Key
	if labelled || !s.hasLabels() {
		s.fold(Kind.nodeSeries, plan{})
		foldToMemory(plan{}, s)
		left = s.shed(plan{})
	}
	s.recordAbsences(left, []*Summary{&refusals}, plan{})
	if r.Roster != nil {
		r.Roster.note(s)
		r.noteSeries()
	}
	return s
}

// flagUnfinished is for a stop: what the node reported a moment ago, it would probably have reported in the rest of the epoch.
func (r *Readings) flagUnfinished(epoch int64) {
	for _, e := range r.Roster.entries {
		t := r.tallies[e.Key]
		switch {
		case e.last != epoch-1:
		case e.Kind != Gauge && t == nil:
			r.admit(e.Key)
		case e.Kind == Gauge && t != nil && (len(t.cells) < e.series || e.incomplete):
			t.incomplete = true
		}
	}
}

func (r *Readings) flagAll(epoch int64) {
	if r.Roster != nil {
		for _, e := range r.Roster.entries {
			if e.last == epoch-1 && r.tallies[e.Key] == nil {
				r.admit(e.Key)
			}
		}
	}
	for _, t := range r.tallies {
		t.incomplete = true
	}
}

// noteSeries tells the Roster how many series each gauge has, and whether it lacks some.
func (r *Readings) noteSeries() {
	for i := range r.Roster.entries {
		e := &r.Roster.entries[i]
		if t := r.tallies[e.Key]; e.Kind == Gauge && t != nil {
			e.series, e.incomplete = len(t.cells), t.incomplete
		}
	}
}

func (s *Summary) hasLabels() bool {
	return slices.ContainsFunc(s.Metrics, func(m Metric) bool { return m.Series != nil })
}

func oneIf(b bool) int {
	if b {
		return 1
	}
	return 0
}

func (t *tally) freeze(o Origin) Metric {
	m := Metric{Key: t.Key, established: t.established, neverFolds: t.neverFolds, folds: t.folds}
	if t.ages != nil {
		m.ages = new(*t.ages)
	}
	series := make([]Series, 0, len(t.cells))
	for i := range t.cells {
		if c := &t.cells[i]; !c.doubted {
			series = append(series, Series{c.labels, c.figures(t.Kind)})
		}
	}
	m.Incomplete = oneIf(t.incomplete || o.Stopping && t.Kind != Gauge || len(series) < len(t.cells))
	switch {
	case len(series) == 0:
		return m
	case len(series) == 1 && series[0].Labels.IsEmpty():
		m.Figures = series[0].Figures
		m.prune(clusterBudget, 1)
	default:
		slices.SortFunc(series, func(a, b Series) int { return compareSeries(&a, &b) })
		for i := range series {
			series[i].prune(seriesBudget, 1)
		}
		m.setSeries(series, 1)
	}
	m.whole = 1 - m.Incomplete
	if t.Kind.HasQuantiles() && o.Name != "" && !m.weight.isZero() {
		m.rankAlone(o.Name)
	}
	return m
}

func (c *cell) figures(kind Kind) Figures {
	weight, d := kinds[kind].freeze(c)
	return Figures{Nodes: 1, weight: uint128{lo: weight}, digest: d}
}
