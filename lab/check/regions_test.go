package check_test

import (
	"slices"
	"testing"

	"peerstat/internal/base/ident"
	"peerstat/internal/protocol/rollcall"
	"peerstat/internal/testtool"
	"peerstat/lab/check"
	"peerstat/lab/scenario"
	"peerstat/lab/sim"
)

// This is the demo's fleet, whose agents record no merges. A metric is made to claim every other region, less one node.
// Its sums are still the whole fleet's, which the checker can say only once it knows whom the metric claims.
func TestAMetricThatLacksManyRegionsIsAttributedBySearchAlone(t *testing.T) {
	t.Parallel()
	const epoch = 4
	s, err := scenario.New(scenario.Options{Seed: 1, Nodes: 50, Loss: new(0.0), Epochs: 2})
	testtool.Must(t, err)
	s.AddRoutes()
	rec, err := sim.Run(t.Context(), s, sim.Options{Engine: rollcall.New, Cores: 1})
	testtool.Must(t, err)
	rec.Merges = nil

	var forged *check.Metric
	for _, p := range rec.Processes {
		if at := slices.IndexFunc(p.Reads, func(r check.Read) bool { return r.Epoch == epoch && len(r.Metrics) > 0 }); at >= 0 {
			forged = p.Reads[at].Metrics[0]
		}
	}
	forged.Counted, forged.Fingerprint = 0, 0
	for _, p := range rec.Processes {
		if n := s.Nodes[p.Node]; n.Region%2 == 0 && p.Node != 0 {
			forged.Counted++
			forged.Fingerprint += ident.Of(s.RegionName(p.Node), n.Name).Mark(p.Boot, rec.Base+epoch)
		}
	}

	violations := check.Run(rec).Violations
	broke := func(rule check.Rule) bool {
		return slices.ContainsFunc(violations, func(v check.Violation) bool { return v.Rule == rule })
	}
	if broke(check.Unattributed) || !broke(check.ExactlyOnce) {
		t.Errorf("a metric that claims %d nodes gave %v", forged.Counted, violations)
	}
}
