package summary

import (
	"encoding/json"
	"testing"
)

// SetBudgets gives every kind these limits until the test ends. The test must not be parallel.
func SetBudgets(t testing.TB, node, network int) {
	usual := kinds
	t.Cleanup(func() { kinds = usual })
	for i := range kinds {
		kinds[i].node, kinds[i].network = node, network
		kinds[i].nodeSeries, kinds[i].networkSeries = budgets{}, budgets{}
	}
}

// SetSeriesLimit has one metric of a kind keep so many series exact until the test ends. The test must not be parallel.
func SetSeriesLimit(t testing.TB, kind Kind, series int) {
	usual := kinds
	t.Cleanup(func() { kinds = usual })
	kinds[kind].nodeSeries.exact, kinds[kind].networkSeries.exact = series, series
}

// SumText returns the sum as a JSON number: a counter's in full digits, any other
// as Sum, or to 17 digits, such as 3.3999999999999999e+308, where that is infinite.
func (m *Metric) SumText() json.Number {
	if m.Kind == Counter {
		return json.Number(m.Total().String())
	}
	text, err := json.Marshal(m.Sum())
	if err != nil {
		return json.Number(m.exactSum().float().Text('g', 17))
	}
	return json.Number(text)
}

// AppendUnfitted encodes a period as be262857 did, which held it to no ceiling. So its metrics' counts are by the epoch.
func (p *Period) AppendUnfitted(b []byte) []byte {
	fine := *p
	fine.coarse = false
	return fine.append(b)
}

// IsCoarse reports whether each metric has one count of reporters for all the epochs.
func (p *Period) IsCoarse() bool { return p.coarse }
