package faults

import (
	"testing"
	"time"

	"peerstat/internal/testtool"
	"peerstat/internal/testtool/known"
	"peerstat/lab/check"
	"peerstat/lab/scenario"
)

func realDay(t testing.TB, seed uint64) *check.Report {
	return play(t, plan(t, scenario.Options{Seed: seed, Nodes: 1000, Day: scenario.Real, Epochs: 8}))
}

func massStall(t testing.TB, seed uint64) *check.Report {
	return play(t, plan(t, scenario.Options{Seed: seed, Nodes: 600, Day: scenario.Stall, Epochs: 1}))
}

// Nothing enforces the ceiling, so each of these days keeps to it in some fleets and not in others.
func TestTheBusiestNodeSendsLittle(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	known.Bug(t, "The busiest node can send over 100 KB in an epoch", `one node sent \d+ bytes`, func(t *testing.T) {
		for seed := range uint64(24) {
			for _, day := range []func(testing.TB, uint64) *check.Report{massStall, muteRoots, realDay} {
				if r := day(t, seed); r.Bytes.Busiest > busiestBytes {
					t.Fatalf("one node sent %d bytes: %v", r.Bytes.Busiest, r.Bytes.BusiestKinds)
				}
			}
		}
	})
}

func TestTheRealDayIsCheap(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	if r := realDay(t, 0); r.Bytes.Mean > 10_000 || r.Bytes.Settling > 1500 || r.Falls > 0 {
		t.Error(r)
	}
}

func BenchmarkTheRealDayIsQuick(b *testing.B) {
	for b.Loop() {
		if r := realDay(b, 0); r.First.P99 > 600*ms || r.Lag.P99 > longestLag {
			b.Error(r)
		}
	}
}

func TestAMassStallCostsLittle(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	r := massStall(t, 0)
	if r.Epochs[3].Connected != 600 || r.Lag.P99 > longestLag || r.Falls > 0 {
		t.Error(r)
	}
}

func TestNarrowLinksMakeAnswersLateAndNodesSendNoMore(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	sent := func(bandwidth float64) check.Bytes {
		return play(t, plan(t, scenario.Options{
			Nodes: 100, Gauges: 32, Counters: 160, Distributions: 24, Epochs: 2, Bandwidth: &bandwidth,
		})).Bytes
	}
	wide, narrow := sent(0), sent(2e6)
	if narrow.Mean > 1.25*wide.Mean {
		t.Errorf("a node sends %.0f bytes an epoch at 2 Mbit/s, and %.0f with no limit", narrow.Mean, wide.Mean)
	}
	if narrow.Settling > 1.25*wide.Settling {
		t.Errorf("settlement sends %.0f bytes an epoch at 2 Mbit/s, and %.0f with no limit", narrow.Settling, wide.Settling)
	}
}

func TestTrafficFallsBackAfterAMinuteOfLoss(t *testing.T) {
	testtool.Long(t)
	each(t, map[string][]int{"one region": {8}, "three": {4, 2, 2}}, func(t *testing.T, sizes []int) {
		s := inRegions(t, scenario.Options{Epoch: time.Second, Warmup: 20, Epochs: 140}, sizes...)
		s.Links = append(s.Links, scenario.LinkFault{
			During: scenario.Span{From: 40 * time.Second, To: 100 * time.Second}, From: scenario.Everyone(), To: scenario.Everyone(), Loss: 0.3,
		})
		r := play(t, s)
		mean := func(from int) (bytes float64) {
			for _, e := range r.Epochs[from : from+15] {
				bytes += e.Bytes.Mean / 15
			}
			return bytes
		}
		if before, after := mean(20), mean(130); after > 1.25*before {
			t.Errorf("a node sent %.0f bytes an epoch before the loss, and %.0f half a minute after it", before, after)
		}
		// Settlement's work comes round once a minute, so no quarter of a minute is like another.
		if r.Bytes.Settling > 2000 {
			t.Errorf("settlement sent %.0f bytes an epoch", r.Bytes.Settling)
		}
	})
}

// All nodes share one queue, as on a host that is short of CPU. A calm close fills it for over half a second.
func TestOverloadMakesAnswersLateAndPasses(t *testing.T) {
	testtool.Long(t)
	seeds(t, 2, func(seed uint64) {
		if r := runBehindQueue(t, seed, 6, 6000).check(); r.Bytes.Mean > 25_000 || r.Bytes.Settling > 1750 {
			t.Error(r)
		}
	})
}

func TestSettlementAddsLittleBehindASharedQueue(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	untilOneFails(3, func(t *testing.T, seed uint64) {
		if r := runBehindQueue(t, 100+seed, 6, 6000).check(); r.Bytes.Settling > 1500 {
			t.Errorf("settlement takes %.0f bytes", r.Bytes.Settling)
		}
	})(t)
}
