package summary

import "slices"

// Coarsen returns the window for a reader who selects and groups by only some labels: series that differ in no such label
// are added up. The labels of units and nodes always stay.
func (w *Window) Coarsen(labels []string) *Window {
	return w.each(func(s *Summary) *Summary { return s.Coarsen(labels) })
}

// Coarsen is Window.Coarsen for a period that is to become a window.
func (p *Period) Coarsen(labels []string) *Period {
	coarse := *p
	for i, shard := range p.slices {
		if shard.figures != nil {
			coarse.slices[i].figures = shard.figures.Coarsen(labels)
		}
	}
	return &coarse
}

// Coarsen is Window.Coarsen for a summary that is to be added to a window.
func (s *Summary) Coarsen(labels []string) *Summary { return s.coarsen(labels, true) }

// CoarsenEpoch is Coarsen for a summary that is to be encoded as one epoch's. Its gauges stay as they are,
// since one without labels has a single reading of each node there.
func (s *Summary) CoarsenEpoch(labels []string) *Summary { return s.coarsen(labels, false) }

func (s *Summary) coarsen(labels []string, gauges bool) *Summary {
	labels = append([]string{UnitLabel, NodeLabel}, labels...)
	coarse := s.withoutMetrics()
	coarse.Metrics = slices.Clone(s.Metrics)
	for i := range coarse.Metrics {
		if m := &coarse.Metrics[i]; gauges || m.Kind != Gauge {
			m.coarsen(labels)
		}
	}
	return coarse
}

func (m *Metric) coarsen(labels []string) {
	groups, of := groupSeries(m.Series, labels)
	if groups == nil {
		return
	}
	// The groups' figures share one list, in which each has a stretch.
	ends, parts := make([]int32, len(groups)+1), make([]*Figures, len(m.Series))
	for _, group := range of {
		ends[group+1]++
	}
	for i := range groups {
		ends[i+1] += ends[i]
	}
	for i, group := range of {
		parts[ends[group]] = &m.Series[i].Figures
		ends[group]++
	}
	start := int32(0)
	for i := range groups {
		groups[i].Figures, start = plan{fleet: true, window: true}.sum(parts[start:ends[i]], false, seriesBudget, m.Nodes), ends[i]
	}
	slices.SortFunc(groups, func(a, b Series) int { return compareSeries(&a, &b) })
	var folds []fold
	for _, f := range m.folds {
		if slices.Contains(labels, f.label) {
			folds = append(folds, f)
		}
	}
	if m.folds = folds; len(groups) > 1 || !groups[0].Labels.IsEmpty() {
		m.setSeries(groups, m.Nodes)
		return
	}
	groups[0].Nodes = m.Nodes
	m.Series, m.Figures, m.folds = nil, groups[0].Figures, nil
}

// groupSeries returns the different sets that some series have of the named labels, and the place of each series' set among them.
// It returns none if no series has any other label, or if one has given up its labels' names.
func groupSeries(series []Series, labels []string) (groups []Series, of []int32) {
	hasOthers := func(s Series) bool {
		for name := range s.Labels.All() {
			if !slices.Contains(labels, name) {
				return true
			}
		}
		return false
	}
	if !slices.ContainsFunc(series, hasOthers) {
		return nil, nil
	}
	var text []byte
	places, last := map[string]int32{}, int32(-1)
	of = make([]int32, len(series))
	for i := range series {
		all := series[i].Labels
		if text = text[:0]; all == collapsed {
			return nil, nil
		}
		for pair := range all.pairs() {
			if slices.Contains(labels, pair[1:1+int(pair[0])]) {
				text = append(text, pair...)
			}
		}
		if last < 0 || groups[last].Labels.text != string(text) {
			var known bool
			if last, known = places[string(text)]; !known {
				last, groups = int32(len(groups)), append(groups, Series{Labels: Labels{string(text)}})
				places[groups[last].Labels.text] = last
			}
		}
		of[i] = last
	}
	return groups, of
}
