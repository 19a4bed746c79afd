package past_test

import (
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"

	"peerstat/internal/base/ident"
	"peerstat/internal/figures/summary"
	"peerstat/internal/protocol/engine"
	"peerstat/internal/protocol/lot"
	"peerstat/internal/protocol/node"
	"peerstat/internal/testtool"
	"peerstat/lab/aim"
	"peerstat/lab/scenario"
)

const (
	// smallSeriesShards splits the test's metrics into several series shards, and oneSeriesShard keeps them together.
	smallSeriesShards, oneSeriesShard = 1024, 1 << 20
	second                            = time.Second
)

func TestWindowsAndPastEpochsFromAnyNode(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	for _, o := range []scenario.Options{{Nodes: 1}, {Nodes: 3}, {Nodes: 40, Layout: scenario.World}, {Nodes: 80}} {
		t.Run(fmt.Sprint(o.Nodes, o.Layout), func(t *testing.T) {
			t.Parallel()
			o.Seed, o.Day = 1, scenario.Lossy
			f := newFleet(t, o, smallSeriesShards)
			f.after(22, 3*second)
			for i, metrics := range [][]string{{"requests"}, {"hits3"}, {"ms", "hits0", "requests"}, nil} {
				machine, start := i*7%o.Nodes, f.Now()
				r := f.want(machine, 22, node.Ask{Metrics: metrics, Window: 200 * second}, f.everyone(3, 22))
				if w := r.Window; w.Partial || w.Counted != o.Nodes || f.Now()-start > 2*second {
					t.Errorf("%v: %+v came after %v", metrics, w, f.Now()-start)
				}
				for _, epoch := range []int64{4, 21} {
					f.want(machine, epoch, node.Ask{Metrics: metrics}, f.everyone(epoch, epoch))
					f.want(machine, epoch, node.Ask{Metrics: metrics, ByRegion: true}, f.everyone(epoch, epoch))
				}
				f.want(machine, 9, node.Ask{Metrics: metrics, Window: 25 * second, ByRegion: true}, f.everyone(7, 9))
			}
			if w := f.want(0, 5, node.Ask{Window: 100 * second}, f.everyone(1, 5)).Window; !w.Partial || w.MissingEpochs != 5 {
				t.Errorf("a window from before the fleet began is %+v", w)
			}
		})
	}
}

// The metrics begin in the headline, gain labels, spread over ever more series shards, and return.
func TestAWindowOverChangingSeriesShards(t *testing.T) {
	t.Parallel()
	f := newFleet(t, scenario.Options{Seed: 2, Nodes: 20}, smallSeriesShards)
	f.routesIn = func(epoch int64) int { return []int{0, 1, 40, 3, 0, 0}[min(epoch/5, 5)] }
	f.after(24, 3*second)
	var shards []int
	for epoch := int64(1); epoch <= 24; epoch++ {
		shards = append(shards, f.Answer(0, epoch).Total.SeriesShards)
	}
	if len(slices.Compact(slices.Clone(shards))) < 5 {
		t.Fatalf("the epochs have %v series shards", shards)
	}
	for machine, metrics := range [][]string{nil, {"ms"}, {"hits1", "hits2", "requests"}} {
		f.want(machine, 24, node.Ask{Metrics: metrics, Window: 230 * second}, f.everyone(2, 24))
		f.want(machine, 22, node.Ask{Metrics: metrics, Window: 200 * second, ByRegion: true}, f.everyone(3, 22))
	}
}

func TestEachSideOfAPartitionHasItsOwnPast(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	f := newFleet(t, scenario.Options{Seed: 3, Nodes: 45}, smallSeriesShards)
	few := slices.DeleteFunc(slices.Clone(f.all), func(m int) bool { return m%3 != 0 })
	most := slices.DeleteFunc(slices.Clone(f.all), func(m int) bool { return m%3 == 0 })
	f.after(5, 5500*time.Millisecond)
	heal := f.Cut(scenario.Nodes(few...))
	f.after(19, 16*second)
	of := func(side []int, first, last int64) truth {
		want := truth{}
		for epoch := first; epoch <= last; epoch++ {
			want[epoch] = side
		}
		return want
	}
	check := func(reader int) {
		for _, side := range [][]int{few, most} {
			if w := f.want(side[reader], 19, node.Ask{Window: 130 * second, Live: true}, of(side, 7, 19)).Window; !w.Partial || w.Counted != len(side) {
				t.Errorf("the window of %d nodes is %+v", len(side), w)
			}
			f.want(side[reader], 8, node.Ask{ByRegion: true}, of(side, 8, 8))
		}
	}
	check(0)
	heal()
	f.after(25, 3*second)
	check(1)
	// A node of the minority that starts afresh learns the majority's past.
	f.restart(few[2])
	f.after(26, 3*second)
	f.want(few[2], 19, node.Ask{Window: 130 * second, Live: true}, of(most, 7, 19))
}

// replicas returns the nodes that are drawn for the only series shard of an epoch, in a fleet of one region.
func (f *fleet) replicas(epoch int64) []int {
	point := lot.Draw{Epoch: f.Base() + epoch, Lane: uint8(engine.SeriesShard(0, 1))}.Point(ident.RegionOf(f.s.Regions[0]))
	distance := func(m int) uint64 { return ident.Of(f.s.Regions[0], f.s.Nodes[m].Name).Node ^ point }
	return slices.SortedFunc(slices.Values(f.all), func(a, b int) int { return cmp.Compare(distance(a), distance(b)) })[:3]
}

// apart returns an epoch that is third in its minute, and whose replicas are not all those of the epochs at some offsets.
func (f *fleet) apart(offsets ...int64) int64 {
	epoch := 8 + (6-f.Base()%6)%6
	for slices.ContainsFunc(offsets, func(d int64) bool { return slices.Contains(f.replicas(epoch), f.replicas(epoch + d)[0]) }) {
		epoch += 6
	}
	return epoch
}

func TestALostEpochIsMissingFromEveryFigure(t *testing.T) {
	t.Parallel()
	f := newFleet(t, scenario.Options{Seed: 4, Nodes: 40, Layout: scenario.World}, oneSeriesShard)
	lost := f.apart(-3, -2, -1, 1)
	f.spoilt = lost
	f.after(lost+1, 9*second)
	dead := f.replicas(lost)
	f.restart(dead...)
	f.after(lost+10, 3*second)
	reader := slices.IndexFunc(f.all, func(m int) bool { return !slices.Contains(dead, m) })
	want := f.everyone(lost-3, lost+1)
	f.want(reader, lost+1, node.Ask{Metrics: []string{"requests"}, Window: 50 * second}, want)
	delete(want, lost)
	if w := f.want(reader, lost+1, node.Ask{Window: 50 * second}, want).Window; !w.Partial || w.MissingEpochs != 1 {
		t.Errorf("the window is %+v", w)
	}
	if r, err := f.read(reader, lost, node.Ask{Metrics: []string{"ms"}}); err != nil || r.Status != node.NotConverged || r.Figures.Summaries != nil {
		t.Errorf("the lost epoch reads as %+v (%v)", r, err)
	}
}

func TestReplicasThatFailInTurnLoseNothing(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	for name, fail := range map[string]func(f *fleet, machine int){
		"restarted": func(f *fleet, machine int) { f.restart(machine) },
		"dead":      func(f *fleet, machine int) { f.Kill(machine) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFleet(t, scenario.Options{Seed: 6, Nodes: 70, Layout: scenario.World, Day: scenario.Lossy}, oneSeriesShard)
			replicas := f.replicas(3)
			for i, machine := range replicas {
				f.after(5+6*int64(i), 3*second)
				fail(f, machine)
			}
			f.after(19, 3*second)
			f.want(slices.IndexFunc(f.all, func(m int) bool { return !slices.Contains(replicas, m) }), 3, node.Ask{}, f.everyone(3, 3))
		})
	}
}

// restartInBatches stops each batch of machines for four seconds, and waits before the next.
func (f *fleet) restartInBatches(size int, wait time.Duration) {
	for machines := range slices.Chunk(f.all, size) {
		for _, m := range machines {
			f.Stop(m)
		}
		f.runTo(f.Now() + 4*second)
		for _, m := range machines {
			f.Start(m, scenario.SameDisk)
		}
		f.runTo(f.Now() + wait)
	}
}

func TestARollingRestartKeepsThePast(t *testing.T) {
	t.Parallel()
	f := newFleet(t, scenario.Options{Seed: 7, Nodes: 12, Day: scenario.Lossy}, smallSeriesShards)
	f.after(14, 3*second)
	f.restartInBatches(4, 16*second)
	f.after(23, 3*second)
	f.want(0, 23, node.Ask{Window: 210 * second}, f.everyone(3, 23))
	f.want(11, 5, node.Ask{ByRegion: true}, f.everyone(5, 5))
}

func TestALargeFleetKeepsThePastThroughADeployAndAScaleIn(t *testing.T) {
	t.Parallel()
	f := newFleet(t, scenario.Options{Seed: 11, Nodes: 72, Layout: scenario.World}, oneSeriesShard)
	f.after(8, 3*second)
	f.restartInBatches(24, 6*second)
	f.after(12, 3*second)
	for _, m := range f.all[36:] {
		f.Stop(m)
	}
	f.after(14, 3*second)
	f.want(0, 8, node.Ask{Window: 60 * second, ByRegion: true}, f.everyone(3, 8))
}

// A latecomer comes in as a supplement. The root that added it dies, and another adds the next.
func TestRegionsAddUpAfterRevisionsAndAFailover(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		f := newFleet(t, scenario.Options{Seed: seed, Nodes: 60, Layout: scenario.World}, oneSeriesShard)
		byLot := aim.CastOf(f.s, 4).Region(0)
		early, late, reader := byLot[30], byLot[40], byLot[50]
		f.after(4, -100*time.Millisecond)
		f.Pause(early)
		f.Pause(late)
		f.after(4, 1500*time.Millisecond)
		f.Resume(early)
		f.after(4, 2200*time.Millisecond)
		if counted := f.Answer(reader, 4).Total.Counted; counted != 59 {
			t.Fatalf("%d nodes are counted before the failover", counted)
		}
		f.Kill(byLot[0])
		f.Resume(late)
		for _, at := range []time.Duration{4500 * time.Millisecond, 20 * second} {
			f.after(4, at)
			r := f.want(reader, 4, node.Ask{Metrics: []string{"requests"}, ByRegion: true}, f.everyone(4, 4))
			if m, _ := r.Regions[0].Figures.Metric(summary.Counter, "requests"); m.Nodes != 60 {
				t.Errorf("the region has %d nodes", m.Nodes)
			}
			reader = byLot[51]
		}
	}
}

func TestAFinalEpochIsReadAtTheEndOfAChain(t *testing.T) {
	t.Parallel()
	f := newFleet(t, scenario.Options{Seed: 9, Nodes: 12, Layout: scenario.World}, smallSeriesShards)
	f.after(2, 3*second)
	for _, fault := range scenario.Tail(scenario.Span{}, 0, 11, 10, 9, 8, 7) {
		f.Impair(fault)
	}
	for epoch := int64(4); epoch <= 7; epoch++ {
		f.after(epoch, 17*second)
		f.want(11, epoch, node.Ask{}, f.everyone(epoch, epoch))
	}
}

func TestANodeThatMissedARevisionKeepsItsOwnVersion(t *testing.T) {
	t.Parallel()
	f := newFleet(t, scenario.Options{Seed: 10, Nodes: 40, Layout: scenario.World}, oneSeriesShard)
	others := slices.DeleteFunc(slices.Clone(f.all), func(m int) bool { return slices.Contains(f.replicas(4), m) })
	late, reader := others[0], others[1]
	f.after(4, -100*time.Millisecond)
	f.Pause(late)
	f.after(4, 2500*time.Millisecond)
	heal := f.Cut(scenario.Nodes(reader))
	f.Resume(late)
	f.after(4, 16*second)
	heal()
	f.after(14, 3*second)
	f.want(reader, 4, node.Ask{}, truth{4: slices.DeleteFunc(slices.Clone(f.all), func(m int) bool { return m == late })})
	f.want(others[2], 4, node.Ask{}, f.everyone(4, 4))
}

func TestAnHourLongWindow(t *testing.T) {
	t.Parallel()
	f := newFleet(t, scenario.Options{Seed: 8, Nodes: 5}, oneSeriesShard)
	f.after(370, 3*second)
	f.restart(4)
	f.after(371, 3*second)
	first := 12 + (6-(f.Base()+12)%6)%6
	for _, machine := range []int{0, 4} {
		f.want(machine, 370, node.Ask{Window: time.Hour - 10*second}, f.everyone(first, 370))
	}
}
