// Package growthtest is for testing the sources that use package growth.
package growthtest

import (
	"fmt"
	"strings"

	"peerstat/internal/figures/summary"
)

// Describe writes a node's summary as "gauge a=1.5; counter b=7 incomplete; histogram c=3 values". Series are summed.
func Describe(s *summary.Summary) string {
	var parts []string
	for i := range s.Metrics {
		m := &s.Metrics[i]
		var figure string
		switch m.Kind.Plain() {
		case summary.Gauge:
			figure = fmt.Sprint(m.Sum())
		case summary.Counter:
			figure = fmt.Sprint(m.Total())
		default:
			figure = fmt.Sprint(m.Count(), " values")
		}
		if m.Incomplete > 0 {
			figure += " incomplete"
		}
		parts = append(parts, fmt.Sprintf("%s %s=%s", m.Kind, m.Name, figure))
	}
	return strings.Join(parts, "; ")
}
