package summary

import "slices"

// Coarsen returns the window for a reader who selects and groups by only some labels: series that differ in no such label
// are added up. The labels of units and nodes always stay. A metric that has folded one that stays is left as it is.
func (w *Window) Coarsen(labels []string) *Window {
	return w.each(func(s *Summary) *Summary { return s.Coarsen(labels) })
}

// Coarsen is Window.Coarsen for a period that is to become a window.
func (p *Period) Coarsen(labels []string) *Period {
	coarse := *p
	for i, slice := range p.slices {
		if slice.figures != nil {
			coarse.slices[i].figures = slice.figures.Coarsen(labels)
		}
	}
	return &coarse
}

// Coarsen is Window.Coarsen for a summary that is to be added to a window.
func (s *Summary) Coarsen(labels []string) *Summary {
	labels = append([]string{UnitLabel, NodeLabel}, labels...)
	coarse := s.withoutMetrics()
	coarse.Metrics = slices.Clone(s.Metrics)
	for i := range coarse.Metrics {
		coarse.Metrics[i].coarsen(labels)
	}
	return coarse
}

func (m *Metric) coarsen(labels []string) {
	groups, same := map[Labels][]*Figures{}, true
	for i := range m.Series {
		s := &m.Series[i]
		kept := s.Labels.Only(labels...)
		if s.Labels == collapsed || kept.folded() {
			return
		}
		groups[kept], same = append(groups[kept], &s.Figures), same && kept == s.Labels
	}
	if same {
		return
	}
	series := make([]Series, 0, len(groups))
	for kept := range groups {
		series = append(series, Series{kept, plan{fleet: true, window: true}.sum(groups[kept], false, seriesBudget, m.Nodes)})
	}
	slices.SortFunc(series, func(a, b Series) int { return compareSeries(&a, &b) })
	if m.folds = nil; len(series) > 1 || !series[0].Labels.IsEmpty() {
		m.setSeries(series, m.Nodes)
		return
	}
	series[0].Nodes = m.Nodes
	m.Series, m.Figures = nil, series[0].Figures
}
