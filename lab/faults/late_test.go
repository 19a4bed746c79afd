package faults

import (
	"math/rand/v2"
	"testing"
	"time"

	"peerstat/internal/testtool"
	"peerstat/lab/scenario"
)

// mixed has a region large enough for two levels, middling ones and tiny ones: 120 nodes.
var mixed = []int{80, 20, 12, 5, 2, 1}

func TestPausedNodesAreInTheFinalAnswer(t *testing.T) {
	each(t, map[string]scenario.Span{
		"from well before the close": {From: -4500 * ms, To: 4900 * ms},
		"from before the close":      {From: -100 * ms, To: 4900 * ms},
		"from after the close":       {From: 10 * ms, To: 4900 * ms},
		"briefly":                    {From: -50 * ms, To: 400 * ms},
	}, func(t *testing.T, pause scenario.Span) {
		f := start(t, inRegions(t, lossy, mixed...))
		paused := []int{0, 7, 41, 85, 117, 119}
		for _, epoch := range []int64{3, 5} {
			f.until(f.Close(epoch) + pause.From)
			for _, m := range paused {
				f.Pause(m)
			}
			f.until(f.Close(epoch) + pause.To)
			for _, m := range paused {
				f.Resume(m)
			}
			f.wantWhole(epoch, f.all)
		}
		f.check()
	})
}

func TestSlowNodesAreInTheFinalAnswer(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	countSlowNodes(t, lossy)
}

func TestSlowNodesAreCountedInEveryFleet(t *testing.T) {
	testtool.Long(t)
	inFleets(t, 8, countSlowNodes)
}

func countSlowNodes(t *testing.T, o scenario.Options) {
	f := start(t, inRegions(t, o, mixed...))
	slow := []int{3, 41, 85, 119}
	// A starved process runs for 20 ms in every 700.
	for f.until(f.Open(3)); f.Now() < f.Close(5); f.until(f.Now() + 20*ms) {
		for _, m := range slow {
			f.Pause(m)
		}
		f.until(f.Now() + 680*ms)
		for _, m := range slow {
			f.Resume(m)
		}
	}
	for epoch := int64(3); epoch <= 5; epoch++ {
		f.wantWhole(epoch, f.all)
	}
	f.check()
}

func TestNodesBehindA600msLinkAreCounted(t *testing.T) {
	testtool.Long(t)
	type link struct {
		far  scenario.Group
		from time.Duration
	}
	each(t, map[string]link{
		"nodes, always":        {scenario.Nodes(5, 41, 85, 119), 0},
		"nodes, suddenly":      {scenario.Nodes(5, 41, 85, 119), 39900 * ms},
		"a region, always":     {scenario.Regions(3), 0},
		"a region, suddenly":   {scenario.Regions(3), 39900 * ms},
		"the largest, always":  {scenario.Regions(0), 0},
		"the largest suddenly": {scenario.Regions(0), 39900 * ms},
	}, func(t *testing.T, c link) {
		f := start(t, inRegions(t, lossy, mixed...))
		f.until(c.from)
		f.Impair(scenario.LinkFault{From: c.far, To: c.far.Others(), Delay: 600 * ms})
		for epoch := int64(3); epoch <= 6; epoch++ {
			f.wantWhole(epoch, f.all)
		}
		f.check()
	})
}

// brokenLink parts two groups of a fleet that both still reach the rest.
type brokenLink struct {
	sizes    []int
	from, to scenario.Group
	oneWay   bool
}

func countsEveryoneDespite(t *testing.T, seed uint64, c brokenLink) {
	f := start(t, inRegions(t, scenario.Options{Seed: seed, Day: scenario.Lossy}, c.sizes...))
	f.until(f.Close(3) - 100*ms)
	f.Impair(scenario.LinkFault{From: c.from, To: c.to, OneWay: c.oneWay, Loss: 1})
	// Enough epochs for the lot to put carriers on each side.
	for epoch := int64(3); epoch <= 14; epoch++ {
		f.wantWhole(epoch, f.all)
	}
	f.check()
}

func TestPairsThatOnlyReachAThird(t *testing.T) {
	testtool.Long(t)
	each(t, map[string]brokenLink{
		"two of three nodes":                {[]int{3}, scenario.Nodes(1), scenario.Nodes(2), false},
		"two of three one-node regions":     {[]int{1, 1, 1}, scenario.Nodes(0), scenario.Nodes(2), false},
		"two of three regions":              {[]int{15, 15, 15}, scenario.Regions(0), scenario.Regions(1), false},
		"two regions, one way":              {[]int{15, 15, 15}, scenario.Regions(0), scenario.Regions(1), true},
		"two regions and a one-node third":  {[]int{15, 15, 1}, scenario.Regions(0), scenario.Regions(1), false},
		"a region that reaches only one":    {[]int{10, 10, 10, 10, 10, 3}, scenario.Regions(5), scenario.Regions(1, 2, 3, 4), false},
		"a node that reaches only far away": {[]int{20, 20}, scenario.Nodes(5), scenario.Regions(0), false},
	}, func(t *testing.T, c brokenLink) { countsEveryoneDespite(t, 0, c) })
}

// In about one fleet in five, some node must do without the shared one among its contacts.
func TestHalvesOfACellThatShareOneNode(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	for seed := range uint64(16) {
		countsEveryoneDespite(t, seed, brokenLink{[]int{21}, scenario.Nodes(span(1, 11)...), scenario.Nodes(span(11, 21)...), false})
	}
}

func TestAFrozenNodeWakesWithNothingStale(t *testing.T) {
	each(t, map[string]int{"timer first": 7, "socket first": 8}, func(t *testing.T, frozen int) {
		f := start(t, inRegions(t, ordinary, 20, 10))
		others := without(f.all, frozen)
		f.until(f.midway(3))
		f.Pause(frozen)
		for epoch := int64(3); epoch <= 6; epoch++ {
			f.want(epoch, others, 29, 30)
		}
		f.until(f.Open(9) + time.Second)
		f.Resume(frozen)
		if a := f.latest(frozen); a.Total != nil {
			t.Errorf("on waking in epoch 9 it serves epoch %d as the newest", a.Epoch-f.Base())
		}
		if a := f.Answer(frozen, 3); a.Total != nil {
			t.Errorf("it answers an epoch that it slept through: %+v", a)
		}
		// The checker would see epoch 3's reading in any later epoch.
		f.wantWhole(9, f.all)
		f.check()
	})
}

// A busy hypervisor, or a job that runs everywhere at once, stalls many nodes together.
func TestAStallOfManyNodesLeavesNobodyOut(t *testing.T) {
	testtool.Long(t)
	each(t, map[string]int{"a third": 3, "all": 1}, func(t *testing.T, every int) {
		s := inRegions(t, lossy, mixed...)
		rng := rand.New(rand.NewPCG(*seed, 1))
		for epoch := int64(3); epoch <= 6; epoch++ {
			for m := 0; m < len(s.Nodes); m += every {
				closes := s.Calendar().Close(epoch)
				s.Add(
					scenario.Event{At: closes + time.Duration(rng.IntN(400)-200)*ms, Action: scenario.Pause, Node: m},
					scenario.Event{At: closes + time.Duration(200+rng.IntN(4700))*ms, Action: scenario.Resume, Node: m},
				)
			}
		}
		f := start(t, s)
		for epoch := int64(3); epoch <= 6; epoch++ {
			f.wantWhole(epoch, f.all)
		}
		f.check()
	})
}
