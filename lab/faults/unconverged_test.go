package faults

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"peerstat/internal/testtool"
	"peerstat/internal/testtool/known"
	"peerstat/lab/aim"
	"peerstat/lab/check"
	"peerstat/lab/scenario"
	"peerstat/lab/sim"
)

// searchMargin is how many times more fleets a known issue is sought in before it passes for mended, since any change to the protocol draws them afresh.
const searchMargin = 5

// untilOneFails is the body of a test of an issue that strikes only some fleets. It tries so many that no change can hide it by luck.
// Issues that are too rare for that keep one fleet. If one of those begins to pass, look for another before calling it mended.
func untilOneFails(fleets uint64, run func(t *testing.T, seed uint64)) func(*testing.T) {
	return func(t *testing.T) {
		most := fleets
		if known.IsPlaying() {
			most *= searchMargin
		}
		for seed := uint64(0); seed < most && !t.Failed(); seed++ {
			t.Run(fmt.Sprint(seed), func(t *testing.T) { run(t, seed) })
		}
	}
}

// longestChain plays an epoch in which seven regions fall into a chain, some time before the close. Every link then turns slower.
func longestChain(t *testing.T, o scenario.Options, slower, before time.Duration) {
	o.Day, o.Epochs = scenario.Lossy, 1
	s := inRegions(t, o, slices.Repeat([]int{6}, 7)...)
	var chain []scenario.Group
	for region := range 7 {
		chain = append(chain, scenario.Regions(region))
	}
	during := scenario.Span{From: s.Calendar().Close(s.Warmup) - before, To: s.End()}
	all := scenario.LinkFault{During: during, From: scenario.Everyone(), To: scenario.Everyone(), Delay: slower}
	s.Links = append(scenario.Chain(during, 0, chain...), all)
	play(t, s)
}

func TestTheLongestSlowChainCountsEveryNode(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	inFleets(t, 6, func(t *testing.T, o scenario.Options) {
		longestChain(t, o, scenario.SlowLink, []time.Duration{6 * time.Second, 500 * ms}[o.Seed%2])
	})
}

// chainWithJitter plays an epoch before which seven regions fall into a chain. Every link then takes up to the promised delay more, some of it by chance.
func chainWithJitter(t *testing.T, o scenario.Options, jitter time.Duration) {
	o.Day, o.Epochs = scenario.Lossy, 1
	st := stage{Scenario: inRegions(t, o, slices.Repeat([]int{6}, 7)...)}
	during := st.span(-4*time.Second, time.Hour)
	st.impair(scenario.Chain(during, 0, regions(7)...)...)
	st.impair(scenario.LinkFault{During: during, From: scenario.Everyone(), To: scenario.Everyone(), Delay: scenario.SlowLink - jitter, Jitter: jitter})
	play(t, st.Scenario)
}

// No real link is quite steady, and that must not make it pass for a queue.
func TestTheLongestSlowChainCountsEveryNodeWithSomeJitter(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	inFleets(t, 12, func(t *testing.T, o scenario.Options) { chainWithJitter(t, o, 30*ms) })
}

func TestTheLongestSlowChainCountsEveryNodeWithMuchJitter(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	known.Bug(t, "The longest chain of slow links can run out of time", `promise 3`, untilOneFails(60, func(t *testing.T, seed uint64) {
		chainWithJitter(t, scenario.Options{Seed: seed}, 300*ms)
	}))
}

// The two halves meet up to 5 s after the close, and each has made totals of its own by then.
func TestTheLongestSlowChainCountsEveryNodeAfterACut(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	inFleets(t, 12, func(t *testing.T, o scenario.Options) {
		o.Seed, o.Epochs = o.Seed+23, 1
		st := stage{Scenario: inRegions(t, o, slices.Repeat([]int{5}, 7)...)}
		formed, healed := 300*ms-time.Duration(o.Seed*37%90)*100*ms, 2*time.Second+time.Duration(o.Seed*13%30)*100*ms
		st.impair(scenario.Chain(st.span(formed, time.Hour), scenario.SlowLink, regions(7)...)...)
		at := int(o.Seed % 6)
		st.impair(scenario.LinkFault{During: st.span(-100*ms, healed), From: scenario.Regions(at), To: scenario.Regions(at + 1), Loss: 1})
		play(t, st.Scenario)
	})
}

func TestTheLongestChainCountsEveryNodeOfAShortEpoch(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	known.Bug(t, "Epochs of 1 s leave too little time to go round a fault", `promise 3`, untilOneFails(20, func(t *testing.T, seed uint64) {
		longestChain(t, scenario.Options{Seed: seed, Epoch: time.Second, Warmup: 20}, 0, 10*ms)
	}))
}

func TestHundredsOfMetricsCrossNarrowLinksInTime(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	known.Bug(t, "Hundreds of metrics without labels can miss the deadline on narrow links", `promise 3`, untilOneFails(20, func(t *testing.T, seed uint64) {
		play(t, plan(t, scenario.Options{
			Seed: seed, Nodes: 60, Day: scenario.Lossy, Gauges: 64, Counters: 320, Distributions: 64, Epochs: 3, Bandwidth: new(2e6),
		}))
	}))
}

func TestADeepQueueLeavesNobodyOut(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	known.Bug(t, "A deep queue that all nodes share can cost an epoch some nodes", `promise 3`, untilOneFails(60, func(t *testing.T, seed uint64) {
		playBehindQueue(t, seed, 6, 3500)
	}))
}

func TestASharedQueueLeavesNobodyOut(t *testing.T) {
	testtool.Long(t)
	seeds(t, 3, func(seed uint64) { playBehindQueue(t, seed, 4, 4500) })
}

// A short epoch is rare in such fleets. None may break any other rule.
func TestASharedQueueSeldomLeavesANodeOut(t *testing.T) {
	testtool.Long(t)
	const fleets, most = 16, 5
	short := map[uint64]bool{}
	seeds(t, fleets, func(seed uint64) {
		runBehindQueue(t, seed, 4, 4500).checkExcusing(func(v check.Violation) bool {
			short[seed] = true
			return v.Rule == check.Convergence
		})
	})
	if t.Logf("%d of %d fleets have a short epoch", len(short), fleets); len(short) > most {
		t.Error("that is too many")
	}
}

// playBehindQueue checks 200 nodes on a network that carries only so many datagrams a second.
func playBehindQueue(t *testing.T, seed uint64, epochs int64, capacity int) {
	runBehindQueue(t, seed, epochs, capacity).check()
}

func runBehindQueue(t *testing.T, seed uint64, epochs int64, capacity int) *fleet {
	s := plan(t, scenario.Options{Seed: seed, Nodes: 200, Day: scenario.Lossy, Epochs: epochs})
	s.Capacity = capacity
	f := startWith(t, s, sim.Options{})
	f.until(s.End())
	return f
}

func TestAStarThatFormsAfterTheFirstTotalCountsALatecomer(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	s := inRegions(t, scenario.Options{Seed: 34, Day: scenario.Lossy, Epochs: 1}, 40, 30, 20, 10)
	st := stage{s, aim.CastOf(s, s.Warmup)}
	st.late(2*time.Second, st.bystander(last(st.rootless())))
	st.impair(scenario.Star(st.span(700*ms, time.Hour), scenario.Nodes(s.Seeds[0]))...)
	play(t, s)
}

func playWithSeries(t *testing.T, s *scenario.Scenario) {
	t.Helper()
	addSeries(t, s)
	play(t, s)
}

func addSeries(t *testing.T, s *scenario.Scenario) {
	t.Helper()
	testtool.Must(t, s.AddSeries(scenario.SeriesOptions{CounterSeries: 200, FirstReads: 5, SeriesShardBytes: 4000}))
}

// Some regions of these chains have one node.
func TestASlowChainWithSeriesCountsEveryNode(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	known.Bug(t, "The longest chain of slow links can run out of time", `promise 3`, func(t *testing.T) {
		playWithSeries(t, scenario.Shaped(23020001))
		untilOneFails(40, func(t *testing.T, seed uint64) {
			st := stage{Scenario: inRegions(t, scenario.Options{Seed: seed, Day: scenario.Lossy, Epochs: 1}, 12, 1, 2, 1, 1, 3, 2)}
			st.impair(scenario.Chain(st.span(300*ms, time.Hour), scenario.SlowLink, regions(7)...)...)
			playWithSeries(t, st.Scenario)
		})(t)
	})
}

// Four such epochs have begun by the time that a total shows the need for series shards. Nothing fails.
func TestTheFirstSeriesShardsOfShortEpochsAreWhole(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	s := aim.Short(6510090)
	s.Events, s.Links, s.Epochs = nil, nil, 4
	playWithSeries(t, s)
}

func TestNodesWithOneTotalExpectAsMany(t *testing.T) {
	testtool.Long(t)
	schedules := map[string]*scenario.Scenario{"shapes": scenario.Shaped(8150314), "plain": scenario.Random(8100384), "mixed": aim.Mixed(8120106)}
	schedules["a late leave"] = aim.Mixed(8120106)
	schedules["a late leave"].Seed += 3 * 7919
	each(t, schedules, func(t *testing.T, s *scenario.Scenario) {
		s.Thorough = true
		play(t, s)
	})
}

func TestAnAnswerThatAClockStepCutShortStaysFinal(t *testing.T) {
	t.Parallel()
	s := aim.Mixed(6430856)
	s.Thorough = true
	play(t, s)
}

func TestAStarThatTurnsSlowKeepsAWholeSeriesShard(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	playWithSeries(t, aim.Mixed(812911))
}

// The hub is paused until just before the last call, and comes back to slow links.
func TestEveryStarThatTurnsSlowKeepsAWholeSeriesShard(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	known.Bug(t, "A star whose hub turns slow can end short", `promise 3`, untilOneFails(100, func(t *testing.T, seed uint64) {
		st := stage{Scenario: inRegions(t, scenario.Options{Seed: seed, Day: scenario.Lossy, Epochs: 1}, 11, 11, 11)}
		st.impair(scenario.Star(st.span(-100*ms, time.Hour), scenario.Nodes(0))...)
		st.impair(scenario.LinkFault{During: st.span(4*time.Second, time.Hour), From: scenario.Nodes(0), To: scenario.Everyone(), Delay: scenario.SlowLink})
		st.late(4900*ms, 0)
		playWithSeries(t, st.Scenario)
	}))
}

func TestANodeWhoseClockWasSetRightJoinsASmallRemnant(t *testing.T) {
	t.Parallel()
	play(t, aim.Mixed(811437))
}
