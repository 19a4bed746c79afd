package summary

import "slices"

// HasSeries reports whether any metric has labelled series.
func (s *Summary) HasSeries() bool {
	return slices.ContainsFunc(s.Metrics, func(m Metric) bool { return m.Series != nil })
}
