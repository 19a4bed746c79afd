package recall_test

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"peerstat/internal/base/clock"
	"peerstat/internal/protocol/engine"
	"peerstat/internal/protocol/node"
	"peerstat/internal/protocol/recall"
	"peerstat/internal/protocol/rollcall"
	"peerstat/internal/testtool"
	"peerstat/lab/scenario"
	"peerstat/lab/sim"
)

func TestBreakdownFromAnyNode(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	for _, o := range []scenario.Options{
		{Nodes: 1},
		{Nodes: 2},
		{Nodes: 7, Day: scenario.Lossy},
		{Nodes: 300, Day: scenario.Lossy},
		{Nodes: 300, Day: scenario.Lossy, Layout: scenario.World},
		{Nodes: 250, Day: scenario.Lossy, Layout: scenario.Many, Gauges: 16, Counters: 64},
	} {
		t.Run(fmt.Sprint(o.Nodes, o.Layout), func(t *testing.T) {
			t.Parallel()
			o.Seed = 1
			w := newWorld(t, o)
			w.afterClose(3, 0)
			for _, machine := range []int{0, o.Nodes - 1, o.Nodes * 2 / 3, o.Nodes / 3} {
				w.await("the answer", func() bool { return w.Answer(machine, 3).Total != nil })
				w.needBreakdowns(machine, 3, 2)
			}
		})
	}
}

func TestBreakdownOutlivesBothRootsAndTwoReplicas(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	w := newWorld(t, scenario.Options{Seed: 2, Nodes: 200, Day: scenario.Lossy})
	for epoch := int64(2); epoch <= 11; epoch += 3 {
		w.afterClose(epoch, 5*time.Second)
		replicas, spared := w.replicas(epoch)[:3], int(epoch/3)%3
		dead := slices.DeleteFunc(slices.Concat(w.roots(epoch)[:2], replicas), func(m int) bool { return m == replicas[spared] })
		for _, err := range w.killAndRead(epoch, dead...) {
			t.Errorf("epoch %d: %v", epoch, err)
		}
	}
}

func TestBreakdownOutlivesARootThatDiesWithItsAnswer(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	for _, seed := range []uint64{20, 33, 34} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			killEachRootWithItsAnswer(t, seed)
		})
	}
}

func killEachRootWithItsAnswer(t *testing.T, seed uint64) {
	w := newWorld(t, scenario.Options{Seed: seed, Nodes: 200, Day: scenario.Lossy})
	for epoch := int64(2); epoch <= 11; epoch += 3 {
		w.afterClose(epoch, 0)
		root := w.roots(epoch)[0]
		w.await("the answer", func() bool {
			return !slices.ContainsFunc(w.replicas(epoch), func(m int) bool { return w.Running(m) && w.Answer(m, epoch).Total == nil })
		})
		for _, err := range w.killAndRead(epoch, root) {
			t.Errorf("epoch %d: %v", epoch, err)
		}
	}
}

func TestTheRootAndItsDeputySendUnderHalfACopy(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	const first, last = 3, 6
	run := func(factory engine.Factory) (w *world, sent int64) {
		s, err := scenario.New(scenario.Options{Seed: 21, Nodes: 300, Loss: new(0.0), Gauges: 4, Epochs: last + 1})
		if err != nil {
			t.Fatal(err)
		}
		w = &world{sim.New(s, sim.Options{Engine: factory, Cores: 1}), t, s}
		w.afterClose(last, 0)
		for _, traffic := range w.Record().Traffic[first+1 : last+1] {
			for _, root := range w.roots(first)[:2] {
				sent += traffic.Sent[root]
			}
		}
		return w, sent / (last - first)
	}
	_, without := run(func(h *engine.Host) engine.Engine {
		h.Rooted = func(engine.Breakdown) {}
		return rollcall.New(h)
	})
	w, with := run(rollcall.New)
	var size int64
	w.With(0, func(n *node.Node, now clock.Time) {
		w.askBreakdown(n, now, first, func(b node.Result, _ error) { size = int64(sizeOf(b)) })
	})
	w.await("the breakdown", func() bool { return size > 0 })
	if t.Logf("%d bytes an epoch for a breakdown of %d", with-without, size); with-without > size/2 {
		t.Error("that is more than half a copy")
	}
}

func sizeOf(b node.Result) (size int) {
	for _, r := range b.Regions {
		for _, s := range r.Figures.Summaries {
			size += len(s.Append(nil))
		}
	}
	return size
}

func TestAFreshBreakdownTakesOneRoundTrip(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	w := newWorld(t, scenario.Options{Seed: 22, Nodes: 300, Loss: new(0.0)})
	for epoch := int64(2); epoch <= 9; epoch++ {
		machine := int(epoch) * 31
		w.afterClose(epoch, 0)
		w.await("the answer", func() bool { return w.Answer(machine, epoch).Total != nil })
		start := w.Now()
		w.needBreakdowns(machine, epoch)
		if took := w.Now() - start; took > 450*time.Millisecond {
			t.Errorf("epoch %d took %v", epoch, took)
		}
	}
}

func TestARestartedReplicaGetsTheBreakdown(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	const epoch = 3
	w := newWorld(t, scenario.Options{Seed: 19, Nodes: 600})
	w.afterClose(epoch, 100*time.Millisecond)
	replicas := w.replicas(epoch)
	w.Kill(replicas[2])
	w.afterClose(epoch, 900*time.Millisecond)
	w.Start(replicas[2], scenario.SameDisk)
	w.afterClose(epoch, 18*time.Second)
	for _, err := range w.killAndRead(epoch, slices.Concat(w.roots(epoch)[:2], replicas[:2])...) {
		t.Error(err)
	}
}

func TestBreakdownThatNobodyHoldsIsAnError(t *testing.T) {
	t.Parallel()
	w := newWorld(t, scenario.Options{Seed: 3, Nodes: 100})
	w.afterClose(2, 16*time.Second)
	start := w.Now()
	lost := w.killAndRead(2, slices.Concat(w.roots(2)[:4], w.replicas(2)[:3])...)
	future := w.killAndRead(50)
	if !errors.Is(lost[2], recall.ErrNotHeld) || future[50] == nil || w.Now()-start > 12*time.Second {
		t.Errorf("after %v: %v and %v", w.Now()-start, lost, future)
	}
}

func TestEachSideOfAPartitionHasItsBreakdown(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	for name, side := range map[string]func(w *world) []int{
		"regions": func(w *world) []int { return slices.Concat(w.regionsBySize()[20:24]...) },
		"every third node": func(w *world) (nodes []int) {
			for i := 0; i < len(w.s.Nodes); i += 3 {
				nodes = append(nodes, i)
			}
			return nodes
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, scenario.Options{Seed: 4, Nodes: 200})
			w.afterClose(2, 2*time.Second)
			cut := side(w)
			outside := 0
			for slices.Contains(cut, outside) {
				outside++
			}
			heal := w.Cut(scenario.Nodes(cut...))
			w.afterClose(6, 5*time.Second)
			if a, b := w.Answer(cut[0], 5), w.Answer(outside, 5); a.Total == nil || b.Total == nil || a.Total.Digest == b.Total.Digest {
				t.Fatalf("the sides answer %+v and %+v", a, b)
			}
			w.needBreakdowns(cut[0], 5, 6)
			w.needBreakdowns(outside, 5, 6)
			heal()
			w.run(20 * time.Second)
			w.needBreakdowns(cut[len(cut)-1], 5)
		})
	}
}

func TestRollingRestartLosesNothing(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	for _, c := range []struct {
		nodes, batch int
		layout       scenario.Layout
		crash        bool
	}{
		{2, 1, scenario.Uneven, false},
		{3, 1, scenario.Uneven, true},
		{10, 1, scenario.World, true},
		{12, 1, scenario.Uneven, true},
		{60, 15, scenario.World, false},
		{200, 40, scenario.Uneven, false},
	} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, scenario.Options{Seed: 5, Nodes: c.nodes, Layout: c.layout, Day: scenario.Lossy})
			w.afterClose(20, 16*time.Second)
			before := w.history(0)
			if len(before) < 19 {
				t.Fatalf("the history has %d answers", len(before))
			}
			if c.crash {
				w.roll(c.batch, w.Kill)
			} else {
				w.roll(c.batch, w.Stop)
			}
			for _, machine := range []int{0, c.nodes - 1} {
				after := w.history(machine)
				for epoch, digest := range before {
					if after[epoch] != digest {
						t.Errorf("node %d has lost or changed epoch %d", machine, epoch)
					}
				}
				w.needBreakdowns(machine, slices.Sorted(maps.Keys(before))...)
			}
		})
	}
}

func TestFirstRequestAfterARestartHasTheHistory(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	w := newWorld(t, scenario.Options{Seed: 6, Nodes: 60, Day: scenario.Lossy})
	w.afterClose(70, 6*time.Second)
	for _, region := range []int{0, len(w.regionsBySize()) - 1} {
		machine := w.regionsBySize()[region][0]
		before := w.history(machine)
		w.Kill(machine)
		w.Start(machine, scenario.EmptyDisk)
		after := w.history(machine)
		maps.DeleteFunc(after, func(epoch int64, _ uint64) bool { return before[epoch] == 0 })
		if len(before) < 68 || !maps.Equal(before, after) {
			t.Errorf("node %d had %d answers, and has %d of them again", machine, len(before), len(after))
		}
		w.needBreakdowns(machine, 2, 35, 69)
	}
}

func TestARefillTakesTheBestAnswerOfEachEpoch(t *testing.T) {
	t.Parallel()
	for name, cut := range map[string][]int{"one node": {5}, "all the neighbours": {20, 21, 22, 23, 24, 25, 26, 27, 28}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, scenario.Options{Seed: 18, Nodes: 30}, inRegions(10, 10, 10))
			w.afterClose(3, 2*time.Second)
			heal := w.Cut(scenario.Nodes(cut...))
			w.afterClose(8, 16*time.Second)
			heal()
			w.afterClose(12, 6*time.Second)
			best := w.history(0)
			if own := w.history(cut[0]); own[6] == 0 || own[6] == best[6] {
				t.Fatal("the cut-off side has no answer of its own")
			}
			for machine := range 30 {
				if machine == 0 || slices.Contains(cut, machine) || len(cut) == 1 && machine > 9 || len(cut) > 1 && machine != 29 {
					continue
				}
				w.Kill(machine)
				w.Start(machine, scenario.SameDisk)
				for epoch, digest := range w.history(machine) {
					if epoch >= 4 && epoch <= 8 && digest != best[epoch] {
						t.Errorf("node %d has taken %+v", machine, w.Answer(machine, epoch))
					}
				}
				if w.Answer(machine, 6).Total == nil {
					t.Errorf("node %d has no history", machine)
				}
			}
		})
	}
}

func TestHistoryIsAnHourLong(t *testing.T) {
	t.Parallel()
	w := newWorld(t, scenario.Options{Seed: 7, Nodes: 5})
	w.afterClose(380, 6*time.Second)
	w.Kill(4)
	w.Start(4, scenario.OldDisk)
	epochs := slices.Sorted(maps.Keys(w.history(4)))
	if !slices.Equal(epochs, span(20, 379)) {
		t.Fatalf("the history has %d answers: %v", len(epochs), epochs)
	}
	w.needBreakdowns(4, epochs[5:]...)
}

func TestBreakdownThatEveryNodeWantsSpreadsTheLoad(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	const nodes = 500
	w := newWorld(t, scenario.Options{Seed: 12, Nodes: nodes, Day: scenario.Lossy})
	w.afterClose(3, 1500*time.Millisecond)
	pending, size := nodes, 0
	for machine := range nodes {
		w.With(machine, func(n *node.Node, now clock.Time) {
			w.askBreakdown(n, now, 3, func(b node.Result, err error) {
				if pending--; err != nil {
					t.Errorf("node %d: %v", machine, err)
				}
				size = sizeOf(b)
			})
		})
	}
	took := w.await("the breakdowns", func() bool { return pending == 0 })
	w.afterClose(5, 0)
	busiest := slices.Max(w.Record().Traffic[4].Sent)
	if t.Logf("%v for %d bytes each; the busiest node sent %d", took, size, busiest); busiest > int64(size)*nodes/10 {
		t.Error("one node did a tenth of the work")
	}
}

func TestRollingRestartKeepsAWholeHour(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	for _, c := range [][2]int{{4, 1}, {80, 20}} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, scenario.Options{Seed: 13, Nodes: c[0]})
			w.afterClose(360, 2*time.Second)
			w.roll(c[1], w.Stop)
			history := w.history(0)
			for _, epoch := range span(20, 358) {
				if history[epoch] == 0 {
					t.Errorf("epoch %d is lost", epoch)
				}
			}
			w.needBreakdowns(0, span(20, 358)...)
		})
	}
}
