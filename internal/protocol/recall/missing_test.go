package recall_test

import (
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"peerstat/internal/base/clock"
	"peerstat/internal/base/ident"
	"peerstat/internal/figures/total"
	"peerstat/internal/protocol/node"
	"peerstat/internal/protocol/recall"
	"peerstat/internal/protocol/roster"
	"peerstat/internal/testtool"
	"peerstat/lab/scenario"
)

// states returns the listed nodes by machine.
func (w *world) states(m roster.List) map[int]roster.State {
	w.t.Helper()
	states := map[int]roster.State{}
	for _, a := range m.Nodes {
		machine := slices.IndexFunc(w.s.Nodes, func(n scenario.Node) bool { return n.Name == a.Name && w.s.Regions[n.Region] == a.Region })
		if machine < 0 || states[machine] != "" {
			w.t.Errorf("%+v is unknown or listed twice", a)
		}
		states[machine] = a.State
	}
	return states
}

func (w *world) needMissing(machine int, want map[int]roster.State) roster.List {
	w.t.Helper()
	m := w.missing(machine)
	if got := w.states(m); !maps.Equal(got, want) || m.Truncated {
		w.t.Errorf("node %d lists %v (truncated: %v), want %v", machine, got, m.Truncated, want)
	}
	return m
}

func all(state roster.State, machines ...int) map[int]roster.State {
	states := map[int]roster.State{}
	for _, m := range machines {
		states[m] = state
	}
	return states
}

func TestMissingSaysWhoAndWhy(t *testing.T) {
	t.Parallel()
	for _, o := range []scenario.Options{{Nodes: 6}, {Nodes: 300}, {Nodes: 300, Layout: scenario.World}} {
		t.Run(fmt.Sprint(o.Nodes, o.Layout), func(t *testing.T) {
			t.Parallel()
			o.Seed, o.Day = 8, scenario.Lossy
			w := newWorld(t, o)
			w.afterClose(3, 2*time.Second)
			w.needMissing(0, all(""))
			w.Leave(1)
			w.afterClose(6, 7*time.Second)
			w.Kill(2)
			w.Stop(3)
			ended := time.Unix(0, 0).Add(w.s.Calendar().Open(w.Base()) + w.Now())
			w.afterClose(8, 3*time.Second)
			w.Kill(4)
			w.Start(4, scenario.EmptyDisk)
			w.afterClose(9, 2*time.Second)
			m := w.needMissing(0, map[int]roster.State{1: roster.Left, 2: roster.Silent, 3: roster.Silent, 4: roster.Restarted})
			for _, a := range m.Nodes {
				if early := ended.Sub(a.LastSeen); a.State == roster.Silent && (early > w.s.Epoch || early < -3*time.Second) {
					t.Errorf("%s was last seen %v before it ended", a.Name, early)
				}
			}
			w.Start(1, scenario.SameDisk)
			w.Start(3, scenario.SameDisk)
			w.afterClose(11, 2*time.Second)
			w.needMissing(5, all(roster.Silent, 2))
		})
	}
}

// No total is whole here, so only the rolls can tell when a node was last up.
func TestMissingGivesNoCallerTheListOfAnOlderAnswer(t *testing.T) {
	t.Parallel()
	w := newWorld(t, scenario.Options{Seed: 8, Nodes: 12})
	w.afterClose(3, 2*time.Second)
	w.Kill(5)
	w.afterClose(5, 2*time.Second)
	w.Kill(7)
	w.afterClose(6, -100*time.Millisecond)
	answered := false
	w.With(0, func(n *node.Node, now clock.Time) { n.Missing(now, func(roster.List) { answered = true }) })
	w.await("the next answer", func() bool { return w.Answer(0, 6).Total != nil })
	if answered {
		t.Fatal("the first query is over")
	}
	w.needMissing(0, all(roster.Silent, 5, 7))
}

func TestMissingDatesANodeOfARegionThatIsShort(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	w := newWorld(t, scenario.Options{Seed: 24, Nodes: 200, Layout: scenario.World})
	w.afterClose(3, 2*time.Second)
	w.Kill(1)
	w.afterClose(12, 4*time.Second)
	dead := span(2, 11)
	for _, machine := range dead {
		w.Kill(int(machine))
	}
	closed := time.Unix(0, 0).Add(w.s.Calendar().Close(w.Base() + 12))
	w.afterClose(15, 2*time.Second)
	m := w.missing(0)
	for _, a := range m.Nodes {
		if off := a.LastSeen.Sub(closed); a.Name != w.s.Nodes[1].Name && (off < -time.Second || off > 5*time.Second) {
			t.Errorf("%s was last seen %v after its last close", a.Name, off)
		}
	}
	if len(m.Nodes) != len(dead)+1 {
		t.Errorf("%d nodes are listed", len(m.Nodes))
	}
}

func TestMissingNamesSmallRegionsThatAreGone(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	w := newWorld(t, scenario.Options{Seed: 9, Nodes: 400, Day: scenario.Lossy})
	regions := w.regionsBySize()
	lone, cut, large := regions[0], regions[len(regions)-8], regions[len(regions)-1]
	if len(lone) != 1 || len(cut) < 8 {
		t.Fatalf("the regions have %d and %d nodes", len(lone), len(cut))
	}
	w.afterClose(4, 3*time.Second)
	w.Kill(lone[0])
	heal := w.Cut(scenario.Nodes(cut...))
	w.afterClose(6, 2*time.Second)
	w.needMissing(large[0], all(roster.Silent, slices.Concat(lone, cut)...))
	if m := w.missing(cut[0]); !m.Truncated || slices.ContainsFunc(cut, func(i int) bool { return w.states(m)[i] != "" }) {
		t.Errorf("the cut-off side lists %+v", m)
	}
	heal()
	w.afterClose(w.open()+2, 2*time.Second)
	w.needMissing(cut[0], all(roster.Silent, lone...))
}

func TestMissingSparesANodeThatMoved(t *testing.T) {
	t.Parallel()
	var spare int
	w := newWorld(t, scenario.Options{Seed: 10, Nodes: 100, Layout: scenario.World, Day: scenario.Lossy},
		func(s *scenario.Scenario) { spare = s.AddSpare(20, s.Nodes[20].Region) })
	w.afterClose(3, 2*time.Second)
	w.Kill(20)
	w.Kill(21)
	w.Start(spare, scenario.EmptyDisk)
	w.afterClose(5, 2*time.Second)
	w.needMissing(0, all(roster.Silent, 21))
}

func TestMissingSparesNodesThatAreHardToReach(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	w := newWorld(t, scenario.Options{Seed: 14, Nodes: 300})
	regions := w.regionsBySize()
	small, large := regions[len(regions)-12], regions[len(regions)-1]
	w.afterClose(4, 2*time.Second)
	w.Kill(small[0])
	w.Kill(large[0])
	w.Impair(scenario.LinkFault{From: scenario.Everyone(), To: scenario.Everyone(), Loss: 0.25})
	// The small region reaches only the large one, and one node of that only half its neighbours.
	w.Impair(scenario.LinkFault{From: scenario.Nodes(small...), To: scenario.Nodes(slices.Concat(small, large)...).Others(), Loss: 1})
	w.Impair(scenario.LinkFault{From: scenario.Nodes(large[1]), To: scenario.Nodes(large[len(large)/2:]...), Loss: 1})
	whole := 0
	for epoch := int64(6); epoch <= 8; epoch++ {
		w.afterClose(epoch, 5*time.Second)
		answer := w.Answer(large[2], epoch).Total
		if answer.Counted == 298 {
			w.needMissing(large[2], all(roster.Silent, small[0], large[0]))
			whole++
			continue
		}
		// The engine promises no whole answer here. A live node may be listed only if its region has none counted.
		m, rows := w.missing(large[2]), answer.Regions()
		for _, a := range m.Nodes {
			dead := a.Name == w.s.Nodes[small[0]].Name || a.Name == w.s.Nodes[large[0]].Name
			if !dead && slices.ContainsFunc(rows, func(r total.Region) bool { return r.Name == a.Region && r.Counted > 0 }) {
				t.Errorf("epoch %d lists %+v", epoch, a)
			}
		}
		if len(m.Nodes) < answer.Expected-answer.Counted && !m.Truncated {
			t.Errorf("epoch %d lists %d nodes as if that were all", epoch, len(m.Nodes))
		}
	}
	if whole == 0 {
		t.Error("no answer counted every live node")
	}
}

// inRegions gives the scenario regions of these sizes.
func inRegions(sizes ...int) func(*scenario.Scenario) {
	return func(s *scenario.Scenario) {
		machine := 0
		for region, size := range sizes {
			for range size {
				s.Nodes[machine].Region, s.Nodes[machine].Place = region, region
				machine++
			}
		}
	}
}

func TestMissingInAStar(t *testing.T) {
	t.Parallel()
	for seed := uint64(15); seed <= 17; seed++ {
		w := newWorld(t, scenario.Options{Seed: seed, Nodes: 40}, inRegions(20, 10, 9, 1), func(s *scenario.Scenario) {
			s.Links = scenario.Star(scenario.Span{From: 30 * time.Second, To: clock.Never}, scenario.Nodes(0))
		})
		w.afterClose(8, 5*time.Second)
		dead := []int{7, 25, 39}
		for _, machine := range dead {
			w.Kill(machine)
		}
		for i, asker := range []int{0, 3, 21, 33} {
			epoch := 10 + int64(i)
			if w.afterClose(epoch, 6*time.Second); w.Answer(asker, epoch).Total.Counted != 37 {
				t.Errorf("the answer counts %d", w.Answer(asker, epoch).Total.Counted)
			}
			w.needMissing(asker, all(roster.Silent, dead...))
		}
	}
}

func TestMissingNamesAOneNodeRegionThatDies(t *testing.T) {
	t.Parallel()
	for _, sizes := range [][]int{{1, 1}, {5, 1}, {3, 3, 1}, {1, 1, 1, 1, 1}, {69, 1}} {
		t.Run(fmt.Sprint(sizes), func(t *testing.T) {
			t.Parallel()
			nodes := 0
			for _, size := range sizes {
				nodes += size
			}
			// It dies as soon as an answer has counted it.
			w := newWorld(t, scenario.Options{Seed: 16, Nodes: nodes}, inRegions(sizes...))
			w.afterClose(1, 3*time.Second)
			w.Kill(nodes - 1)
			for _, epoch := range []int64{2, 12} {
				w.afterClose(epoch, 3*time.Second)
				w.needMissing(0, all(roster.Silent, nodes-1))
			}
		})
	}
}

// With only one other region, both far watchers must be in that.
func TestMissingNamesAOneNodeRegionThoughAWatcherCrashed(t *testing.T) {
	t.Parallel()
	const nodes, lone = 70, 69
	w := newWorld(t, scenario.Options{Seed: 19, Nodes: nodes}, inRegions(lone, 1))
	lonely := recall.RegionPrefix(w.s.Regions[1])
	point := ident.Mix(0, lonely.First().Node, uint64(lonely.First().Region)<<8|uint64(lonely.Depth()+1))
	distance := func(m int) uint64 { return ident.Of(w.s.Regions[0], w.s.Nodes[m].Name).Node ^ point }
	watcher := slices.MinFunc(w.members()[0], func(a, b int) int { return cmp.Compare(distance(a), distance(b)) })
	w.afterClose(3, 3*time.Second)
	w.Kill(lone)
	w.Kill(watcher)
	w.Start(watcher, scenario.SameDisk)
	w.afterClose(6, 3*time.Second)
	w.needMissing(0, all(roster.Silent, lone))
}

func TestMissingFollowsCleanStops(t *testing.T) {
	t.Parallel()
	w := newWorld(t, scenario.Options{Seed: 17, Nodes: 60, Layout: scenario.World})
	w.afterClose(3, 4*time.Second)
	w.Kill(10)
	w.Stop(11)
	w.Stop(12)
	w.afterClose(4, 2*time.Second)
	w.needMissing(0, all(roster.Silent, 10))
	w.afterClose(7, 2*time.Second)
	w.needMissing(0, all(roster.Silent, 10, 11, 12))
	w.Stop(13)
	w.afterClose(10, 2*time.Second)
	w.needMissing(0, map[int]roster.State{10: roster.Silent, 11: roster.Stopped, 12: roster.Stopped, 13: roster.Silent})
	w.afterClose(15, 2*time.Second)
	w.needMissing(0, map[int]roster.State{10: roster.Silent, 11: roster.Stopped, 12: roster.Stopped, 13: roster.Stopped})
}

func TestMissingSurvivesARollingRestart(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	w := newWorld(t, scenario.Options{Seed: 11, Nodes: 100, Day: scenario.Lossy})
	regions := w.regionsBySize()
	dead := []int{regions[0][0], regions[len(regions)-1][0]}
	w.afterClose(4, 2*time.Second)
	w.Kill(dead[0])
	w.Kill(dead[1])
	w.roll(10, w.Stop, dead...)
	w.afterClose(w.open()+1, 2*time.Second)
	w.needMissing(regions[10][0], all(roster.Silent, dead...))
}

// On a bad day the list is judged by the record of faults: a node is listed only if one befell it.
func TestMissingNeverListsALiveCountedNode(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	for seed := range uint64(3) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, scenario.Options{Seed: seed, Nodes: 300, Day: scenario.Bad, Epochs: 10})
			listed, short := 0, 0
			for epoch := int64(3); epoch <= 10; epoch++ {
				w.afterClose(epoch, 1500*time.Millisecond)
				from, to := w.s.Calendar().Open(epoch), w.Now()+9*time.Second
				asker := slices.IndexFunc(w.s.Nodes, func(n scenario.Node) bool {
					i := slices.Index(w.s.Nodes, n)
					return !w.troubled(i, from, to)
				})
				a := w.Answer(asker, epoch)
				m := w.missing(asker)
				for machine, state := range w.states(m) {
					if !w.troubled(machine, from, w.Now()) {
						t.Errorf("epoch %d: node %d is listed as %s", epoch, machine, state)
					}
				}
				if len(m.Nodes) < a.Expected-a.Total.Counted && !m.Truncated {
					t.Errorf("epoch %d: %d are listed of %d, as if that were all", epoch, len(m.Nodes), a.Expected-a.Total.Counted)
				}
				listed, short = listed+len(m.Nodes), short+a.Expected-a.Total.Counted
			}
			if t.Logf("%d listed, %d short", listed, short); 10*listed < 8*short {
				t.Errorf("only %d of %d missing nodes were listed", listed, short)
			}
		})
	}
}

// troubled reports whether a machine was down or cut off at any time in a span.
func (w *world) troubled(machine int, from, to time.Duration) bool {
	down := false
	for _, e := range w.s.Events {
		if e.Node == machine && e.At <= to {
			if down = e.Action != scenario.Start; e.At >= from {
				return true
			}
		}
	}
	return down || slices.ContainsFunc(w.s.Links, func(f scenario.LinkFault) bool {
		cut := f.From
		if cut.Not {
			cut = f.To
		}
		return f.During.From <= to && f.During.To >= from && slices.Contains(cut.Regions, w.s.Nodes[machine].Region)
	})
}

// In some regions every contact that the asker has is gone.
func TestMissingNamesAllOfAScaleInByHalf(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	w := newWorld(t, scenario.Options{Seed: 1, Nodes: 300, Day: scenario.Lossy})
	order := rand.New(rand.NewPCG(1, 1)).Perm(300)
	gone, stay := order[:150], order[150:]
	w.afterClose(4, 2*time.Second)
	for _, machine := range gone {
		w.Stop(machine)
	}
	for epoch := int64(13); epoch <= 16; epoch++ {
		w.afterClose(epoch, 3*time.Second)
		w.needMissing(stay[epoch], all(roster.Stopped, gone...))
	}
}
