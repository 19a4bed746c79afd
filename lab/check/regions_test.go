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

func TestAMetricThatLacksManyRegionsIsAttributedBySearchAlone(t *testing.T) {
	testAttribution(t, 50, func(node, region int) bool { return region%2 == 0 && node != 0 })
}

// While a fleet starts, those that are counted are scattered over its regions.
func TestAMetricOfScatteredNodesIsAttributedBySearchAlone(t *testing.T) {
	testtool.Long(t)
	testAttribution(t, 40, func(node, _ int) bool { return node%2 == 1 })
}

// testAttribution runs the demo's fleet, whose agents record no merges, and makes a metric claim only some nodes.
// Its sums are still the whole fleet's, which the checker can say only once it knows whom the metric claims.
func testAttribution(t *testing.T, nodes int, claims func(node, region int) bool) {
	t.Parallel()
	const epoch = 4
	s, err := scenario.New(scenario.Options{Seed: 1, Nodes: nodes, Loss: new(0.0), Epochs: 2})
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
		if n := s.Nodes[p.Node]; claims(p.Node, n.Region) {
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

func TestScatteredNodesAreFoundAmongThoseOfAFullerAnswer(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 200, true)
	region := slices.DeleteFunc(f.allBut(), func(i int) bool { return f.id(i).Region != f.id(0).Region })
	f.firstAnswer(f.figures(region))
	f.firstAnswer(f.figures(slices.DeleteFunc(region, func(i int) bool { return i%2 == 1 })))
	f.want(t, "")
}
