package faults

import (
	"fmt"
	"testing"
	"time"

	"peerstat/internal/base/clock"
	"peerstat/internal/figures/summary"
	"peerstat/internal/protocol/node"
	"peerstat/internal/testtool"
	"peerstat/internal/testtool/known"
	"peerstat/lab/scenario"
	"peerstat/lab/sim"
)

// calmDayTakes fails unless settlement adds at most so many bytes a node and epoch.
func calmDayTakes(t *testing.T, nodes int, ceiling float64) {
	f := start(t, plan(t, scenario.Options{Nodes: nodes, Warmup: 9, Epochs: 30}))
	f.until(f.Deadline(f.s.Last()) + time.Second)
	bytes := f.check().Bytes
	t.Logf("%.0f bytes a node and epoch, and %d for the busiest", bytes.Settling, bytes.BusiestSettling)
	if bytes.Settling == 0 || bytes.Settling > ceiling || bytes.BusiestSettling > 50_000 {
		t.Error("that is not within the ceilings")
	}
}

// In a small fleet each node is a replica of nearly every history shard.
func TestSettlementAddsLittleOnACalmDay(t *testing.T) {
	testtool.Long(t)
	each(t, map[string][2]int{"10 nodes": {10, 1400}, "100 nodes": {100, 1120}, "1,000 nodes": {1000, 1000}}, func(t *testing.T, c [2]int) {
		calmDayTakes(t, c[0], float64(c[1]))
	})
}

func TestSettlementAddsUnderAKilobyteWithAHundredNodes(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	known.Bug(t, "Settlement passes its ceiling in a fleet of 100", `not within the ceilings`, func(t *testing.T) { calmDayTakes(t, 100, 1000) })
}

// healTakes cuts some nodes off from one minute's start, and has every node confirm a request in each epoch. It returns
// how long after the heal a window of those minutes first has them all on both sides, to within two seconds.
func healTakes(t testing.TB, nodes, minutes int, cut func(*scenario.Scenario) scenario.Group) time.Duration {
	f := startWith(t, plan(t, scenario.Options{Day: scenario.Lossy, Nodes: nodes}), sim.Options{Unfed: true, Unchecked: true})
	first := 4 + (6-(f.Base()+4)%6)%6
	after := first + 6*int64(minutes)
	f.until(f.Open(first))
	heal := f.Cut(cut(f.s))
	for epoch := first; epoch < after; epoch++ {
		f.until(f.midway(epoch))
		f.confirm(f.all)
	}
	f.until(f.Open(after) + 5*time.Second)
	heal()
	healed, outside := f.Now(), 1
	for outside%3 == 0 || f.s.Nodes[outside].Region == f.s.Nodes[0].Region {
		outside++
	}
	ask := node.Ask{Metrics: []string{"requests"}, Once: true, Window: time.Duration(minutes) * time.Minute, End: f.Open(f.Base() + after)}
	exact := map[int]bool{}
	for len(exact) < 2 && f.Now() < healed+5*time.Minute {
		for _, m := range []int{0, outside} {
			f.With(m, func(n *node.Node, now clock.Time) {
				n.Read(now, ask, func(r node.Result, _ error) {
					if got, _ := r.Figures.Metric(summary.Counter, "requests"); got != nil && got.Total().Int64() == int64(nodes*6*minutes) {
						exact[m] = true
					}
				})
			})
		}
		f.until(f.Now() + 2*time.Second)
	}
	return f.Now() - healed
}

// cuts are groups that have the first node.
var cuts = map[string]func(*scenario.Scenario) scenario.Group{
	"a region": func(s *scenario.Scenario) scenario.Group { return scenario.Regions(s.Nodes[0].Region) },
	"every third node": func(s *scenario.Scenario) scenario.Group {
		var third []int
		for m := 0; m < len(s.Nodes); m += 3 {
			third = append(third, m)
		}
		return scenario.Nodes(third...)
	},
}

func TestWindowsAreExactWithinTwoMinutesOfAHeal(t *testing.T) {
	testtool.Long(t)
	each(t, cuts, func(t *testing.T, cut func(*scenario.Scenario) scenario.Group) {
		if took := healTakes(t, 100, 2, cut); took > 2*time.Minute {
			t.Errorf("it took %v", took)
		}
	})
}

func BenchmarkHeal(b *testing.B) {
	for _, nodes := range []int{100, 1000, 10_000} {
		for name, cut := range cuts {
			b.Run(fmt.Sprint(nodes, "/", name), func(b *testing.B) {
				for b.Loop() {
					b.ReportMetric(healTakes(b, nodes, 2, cut).Seconds(), "s-to-exact")
				}
			})
		}
	}
}
