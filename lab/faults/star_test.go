package faults

import (
	"fmt"
	"testing"
	"time"

	"peerstat/internal/base/clock"
	"peerstat/internal/protocol/engine"
	"peerstat/internal/protocol/node"
	"peerstat/internal/testtool"
	"peerstat/lab/aim"
	"peerstat/lab/scenario"
	"peerstat/lab/sim"
)

// The leaves have tried each of their links several times before the hub has any total to show them.
func TestALargeStarCountsEveryLeaf(t *testing.T) {
	testtool.Long(t)
	each(t, map[string]scenario.Layout{"in 40 regions": scenario.Uneven, "in one region across the world": scenario.World},
		func(t *testing.T, layout scenario.Layout) {
			for seed := range uint64(2) {
				s := plan(t, scenario.Options{Nodes: 150, Day: scenario.Lossy, Layout: layout, Seed: seed})
				s.Links = scenario.Star(scenario.Span{From: s.Calendar().Close(3) - 100*ms, To: clock.Never}, scenario.Nodes(s.Seeds[0]))
				start(t, s).wantAllCounted(2)
			}
		})
}

// Each of these schedules has one hard shape, which a fleet that is built to order seldom falls into.
func TestHardShapes(t *testing.T) {
	each(t, map[string]uint64{
		"the root and its deputy each make a total, and only the hub hears of both": 820643,
		"a seed that started late is a tail's only link":                            900464,
		"a side's own part overlaps the first few that crossed its slow gateway":    900399,
		"stops give both halves of a fleet a majority":                              820110,
		"a chain forms while parts go up, and two roots count a majority":           900518,
		"the gateway's mate adds the last nodes":                                    900334,
	}, func(t *testing.T, seed uint64) { play(t, scenario.Shaped(seed)) })
}

// The headline is whole by then, so it has no reason to look for the links that the series shards need.
func TestSeriesCrossAShapeThatFormsAfterTheHeadline(t *testing.T) {
	testtool.Long(t)
	shapes := map[string][]scenario.LinkFault{
		"a star":    scenario.Star(scenario.Span{}, scenario.Nodes(0)),
		"a gateway": scenario.Gateway(scenario.Span{}, 0, 1, 5),
		"a tail":    scenario.Tail(scenario.Span{}, 0, 28, 29),
	}
	each(t, shapes, func(t *testing.T, shape []scenario.LinkFault) {
		for seed := range uint64(2) {
			t.Run(fmt.Sprint(seed), func(t *testing.T) {
				l := startLabelled(t, scenario.Options{Seed: seed}, 20, 10)
				l.after(struck, 290*ms)
				for _, fault := range shape {
					l.Impair(fault)
				}
				l.wantEachEpoch(struck, struck+1, every(7, l.all), []int{5, 28})
			})
		}
	})
}

// Their acknowledgements come seconds after all others, and must not pass for a queue that holds the new root back.
func TestRootsThatTurnVerySlowAtTheClose(t *testing.T) {
	testtool.Long(t)
	seeds(t, 2, func(seed uint64) {
		s := plan(t, scenario.Options{Seed: seed, Nodes: 300, Day: scenario.Lossy, Epochs: 1})
		aim.Strike{Role: aim.Roots, Kind: aim.Slow, Delay: 2 * time.Second}.Add(s, 3)
		hosts := make([]*engine.Host, len(s.Nodes))
		f := startWith(t, s, sim.Options{Configure: func(m int, cfg *node.Config) {
			newEngine := cfg.Engine
			cfg.Engine = func(h *engine.Host) engine.Engine { hosts[m] = h; return newEngine(h) }
		}})
		for at := f.Close(3); at < s.End(); at += 100 * ms {
			f.until(at)
			for _, m := range without(f.all, s.Links[0].From.Nodes...) {
				if hosts[m].Link.Strained() {
					t.Fatalf("%v after the close, #%d takes the slow replies for a queue", at-f.Close(3), m)
				}
				// The last revision waits for the slow roots' own readings, which take three to five crossings.
				if at == f.Close(3)+firstAfterFailure && f.Answer(m, 3).Total.Counted < len(f.all)-len(s.Links[0].From.Nodes) {
					t.Fatalf("#%d still counts %d", m, f.Answer(m, 3).Total.Counted)
				}
			}
		}
		f.until(s.End())
		if r := f.check(); r.First.Max > firstAfterFailure {
			t.Errorf("first: %s", r.First)
		}
	})
}
