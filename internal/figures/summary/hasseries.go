package summary

import "slices"

// HasSeries reports whether any metric has labelled series.
func (s *Summary) HasSeries() bool {
	return slices.ContainsFunc(s.Metrics, func(m Metric) bool { return m.Series != nil })
}

// series counts the labelled series.
func (s *Summary) series() (n int) {
	for i := range s.Metrics {
		n += len(s.Metrics[i].Series)
	}
	return n
}
