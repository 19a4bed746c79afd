package faults

import (
	"testing"
	"time"

	"peerstat/internal/testtool"
	"peerstat/lab/scenario"
)

func TestTinyNetworks(t *testing.T) {
	each(t, map[string][]int{"1": {1}, "2": {2}, "1+1": {1, 1}, "3": {3}, "2+1": {2, 1}, "1+1+1": {1, 1, 1}}, func(t *testing.T, sizes []int) {
		f := start(t, inRegions(t, lossy, sizes...))
		n := len(f.all)
		for epoch := int64(1); epoch <= 5; epoch++ {
			f.wantWhole(epoch, f.all)
		}
		if f.Kill(n - 1); n > 1 {
			f.want(8, f.all[:n-1], n-1, n)
			f.want(12, f.all[:n-1], n-1, n)
		}
		f.Start(n-1, scenario.EmptyDisk)
		f.wantWhole(f.At(f.Now())+1, f.all)
		f.check()
	})
}

func TestAThousandNodesAreCountedByTheThirdClose(t *testing.T) {
	testtool.Long(t)
	each(t, map[string]scenario.Layout{"40 regions": scenario.Uneven, "one region across the world": scenario.World, "250 regions": scenario.Many},
		func(t *testing.T, layout scenario.Layout) {
			f := start(t, plan(t, scenario.Options{Nodes: 1000, Day: scenario.Lossy, Layout: layout, Warmup: 2}))
			f.wantWhole(2, f.all)
			f.wantWhole(3, f.all)
			r := f.check()
			t.Logf("wait p99 %v, max %v; %.0f bytes a node", r.Wait.P99, r.Wait.Max, r.Bytes.Mean)
		})
}

func TestOneSecondEpochsConvergeBeforeTheNextClose(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	f := start(t, plan(t, scenario.Options{Nodes: 1000, Epoch: time.Second, Warmup: 6}))
	f.wantWhole(11, f.all)
	r := f.check()
	t.Logf("wait p99 %v, max %v", r.Wait.P99, r.Wait.Max)
	if r.Wait.Max >= time.Second {
		t.Error("an epoch had not converged by the next close")
	}
}

var shortEpochs = map[string]time.Duration{"1 s": time.Second, "2 s": 2 * time.Second}

func TestShortEpochsThatOpenJustAfterTheStart(t *testing.T) {
	testtool.Long(t)
	each(t, shortEpochs, func(t *testing.T, length time.Duration) {
		for lead := 20 * ms; lead <= 500*ms; lead += 20 * ms {
			s := plan(t, scenario.Options{Nodes: 20, Epoch: length, Warmup: 4})
			s.Launch = scenario.Span{From: length - lead, To: length - lead + 5*ms}
			f := start(t, s)
			f.wantWhole(5, f.all)
			for _, p := range f.Record().Processes {
				counted := map[int64]int{}
				for _, a := range p.Answers {
					if a.Figures == nil {
						continue
					}
					if a.Figures.Counted < counted[a.Epoch] {
						t.Fatalf("started %v early: #%d fell from %d to %d in epoch %d", lead, p.Node, counted[a.Epoch], a.Figures.Counted, a.Epoch)
					}
					counted[a.Epoch] = a.Figures.Counted
				}
			}
			f.check()
		}
	})
}

func survivesABadDay(t *testing.T, epoch time.Duration) {
	t.Parallel()
	s := plan(t, scenario.Options{Nodes: 100, Day: scenario.Bad, Epoch: epoch, Warmup: 8, Epochs: 24})
	f := start(t, s)
	f.until(s.End())
	if r := f.check(); r.Wait.Infinite > 0 {
		t.Errorf("connected nodes were left out: %+v", r.Wait)
	}
}

func TestTwoSecondEpochsOnABadDay(t *testing.T) {
	testtool.Long(t)
	survivesABadDay(t, 2*time.Second)
}

func TestShortEpochsThroughAPartition(t *testing.T) {
	testtool.Long(t)
	each(t, shortEpochs, func(t *testing.T, length time.Duration) {
		f := start(t, inRegions(t, scenario.Options{Epoch: length, Warmup: 6}, 20, 10, 4, 1))
		f.until(f.midway(8))
		heal := f.Cut(scenario.Regions(2, 3))
		for epoch := int64(12); epoch <= 20; epoch++ {
			f.want(epoch, span(0, 30), 30, 35)
			f.want(epoch, span(30, 35), 5, 35)
		}
		f.until(f.Open(30) - ms)
		heal()
		for epoch := int64(30); epoch <= 34; epoch++ {
			f.wantWhole(epoch, f.all)
		}
		f.check()
	})
}

func TestAnHourLongEpoch(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	f := start(t, inRegions(t, scenario.Options{Day: scenario.Lossy, Epoch: time.Hour, Warmup: 1}, 8, 3, 1))
	f.until(f.midway(2))
	f.restart(5, scenario.EmptyDisk)
	f.want(1, without(f.all, 5), 12, 12)
	f.want(2, f.all, 11, 12)
	f.wantWhole(3, f.all)
	if r := f.check(); r.Wait.Max > 2*time.Second {
		t.Errorf("the wait grows with the epoch: %+v", r.Wait)
	}
}

// With 1 s epochs a node begins four of them the moment it joins, when it knows little more than its seed.
func TestNodesThatJoinOneByOneAreAllCounted(t *testing.T) {
	testtool.Long(t)
	for seed := range uint64(150) {
		s := inRegions(t, scenario.Options{Epoch: time.Second}, 4, 3)
		s.Seed, s.Seeds, s.Loss = s.Seed+seed, []int{0}, 0
		s.Launch = scenario.Span{From: 100 * ms, To: 700 * ms}
		f := start(t, s)
		for epoch := int64(2); epoch <= 4; epoch++ {
			f.wantWhole(epoch, f.all)
		}
	}
}
