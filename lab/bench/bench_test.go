package bench_test

import (
	"fmt"
	"testing"

	"peerstat/internal/base/clock"
	"peerstat/internal/testtool"
	"peerstat/lab/aim"
	"peerstat/lab/bench"
	"peerstat/lab/engines"
	"peerstat/lab/scenario"
)

// TestRandomSchedules is a quick share of what peerstat-lab fuzz runs.
func TestRandomSchedules(t *testing.T) {
	wantSound(t, scenario.Random, "", 1, 15)
}

func TestMoreRandomSchedules(t *testing.T) {
	testtool.Long(t)
	wantSound(t, scenario.Random, "", 16, 135)
}

func TestSettlingSchedules(t *testing.T) {
	wantSound(t, scenario.Settling, "--mode settling ", 1, 3)
}

func TestMoreSettlingSchedules(t *testing.T) {
	testtool.Long(t)
	wantSound(t, scenario.Settling, "--mode settling ", 4, 60)
}

func TestSettlingSchedulesWithDatedWrites(t *testing.T) {
	testtool.Long(t)
	wantSound(t, scenario.SettlingDated, "--mode settling-dated ", 1, 40)
}

func TestSettlingSchedulesInWhichNodesAgeOut(t *testing.T) {
	testtool.Long(t)
	wantSound(t, scenario.SettlingAgeing, "--mode settling-ageing ", 1, 12)
}

// In the first, a crash undoes the only copy of a row. In the second, an ephemeral node is back on a full disk.
func TestSettlingSchedulesThatOnceFailed(t *testing.T) {
	testtool.Long(t)
	wantSound(t, scenario.SettlingAgeing, "--mode settling-ageing ", 179726084, 1)
	wantSound(t, scenario.SettlingAgeing, "--mode settling-ageing ", 179725936, 1)
}

func TestSettlingSchedulesWithReadsOfSomeLabels(t *testing.T) {
	testtool.Long(t)
	wantSound(t, scenario.SettlingLabels, "--mode settling-labels ", 1, 4)
}

func TestBrokenLinks(t *testing.T) {
	testtool.Long(t)
	wantSound(t, scenario.BrokenLinks, "--broken-links ", 1, 40)
}

// In these a carrier froze with the heaviest version, and a node had too few contacts abroad to find a relay.
func TestSchedulesThatOnceFailed(t *testing.T) {
	wantSound(t, scenario.Random, "", 3048818295, 1)
	wantSound(t, scenario.Random, "", 902688, 1)
}

// In these, connected nodes were left out when links were broken.
func TestSchedulesThatLeftNodesOut(t *testing.T) {
	testtool.Long(t)
	wantSound(t, scenario.BrokenLinks, "--broken-links ", 14573857, 1)
	wantSound(t, scenario.BrokenLinks, "--broken-links ", 14575398, 1)
	wantSound(t, scenario.Random, "", 110826116, 1)
}

// Thorough schedules demand every confirmed write of a node that stops or leaves, the labelled ones too.
func TestSchedulesOfStopsAndRestarts(t *testing.T) {
	testtool.Long(t)
	for mode, draw := range map[string]func(uint64) *scenario.Scenario{"stops": scenario.Stops, "restarts": scenario.Restarts} {
		wantSound(t, func(seed uint64) *scenario.Scenario {
			s := draw(seed)
			s.Thorough = true
			if err := s.AddSeries(scenario.SeriesOptions{CounterSeries: 600, FirstReads: 5}); err != nil {
				t.Error(err)
			}
			return s
		}, "--mode "+mode+" --series 600 --stripe-bytes 0 ", 140, 12)
	}
}

// The port of a node behind NAT changes between its request and a replica's reply.
func TestAScheduleThatOnceLostAReplicasReply(t *testing.T) {
	wantSound(t, scenario.SettlingBehindNAT, "--mode settling-nat ", 3820286, 1)
}

// No live answer has the last writes of a fleet that restarts whole.
func TestSchedulesOfRestartsSettle(t *testing.T) {
	testtool.Long(t)
	wantSound(t, scenario.SettlingRestarts, "--mode settling-restarts ", 70, 12)
}

// These have fleets of any size, and stops inside cuts too.
func TestSchedulesOfLargeRestartsAndCutStopsSettle(t *testing.T) {
	testtool.Long(t)
	wantSound(t, func(seed uint64) *scenario.Scenario {
		s := scenario.Restarts(seed)
		s.AddSettlement()
		s.Settlement.SeriesShardBytes = 0 // With dozens of tiny series shards, a stop of 222 nodes takes minutes to simulate.
		return s
	}, "--mode restarts ", 140, 11)
}

func TestAimedSchedules(t *testing.T) {
	testtool.Long(t)
	wantSound(t, aim.Mixed, "--mode mixed ", 1, 30)
}

func TestSchedulesWithShortEpochs(t *testing.T) {
	testtool.Long(t)
	wantSound(t, aim.Short, "--mode short ", 1, 20)
}

func TestSchedulesWithSeveralSeriesShards(t *testing.T) {
	testtool.Long(t)
	wantSound(t, func(seed uint64) *scenario.Scenario {
		s := aim.Mixed(seed)
		if err := s.AddSeries(scenario.SeriesOptions{CounterSeries: 500, FirstReads: 5, SeriesShardBytes: 4000}); err != nil {
			t.Error(err)
		}
		return s
	}, "--mode mixed --series 500 ", 1, 8)
}

// In epoch 4 a series shard counts a node that the headline does not, and only that node reported one of its metrics.
func TestAWindowIsTheSumOfEpochsWhoseLanesDiffer(t *testing.T) {
	wantSound(t, thorough(t, aim.Mixed, scenario.SeriesOptions{CounterSeries: 200, FirstReads: 5, SeriesShardBytes: 4000}), "--mode mixed --series 200 ", 5120157, 1)
}

// thorough draws schedules as the command does.
func thorough(t *testing.T, draw func(uint64) *scenario.Scenario, series scenario.SeriesOptions) func(uint64) *scenario.Scenario {
	return func(seed uint64) *scenario.Scenario {
		s := draw(seed)
		s.Thorough = true
		if err := s.AddSeries(series); err != nil {
			t.Error(err)
		}
		return s
	}
}

func wantSound(t *testing.T, draw func(uint64) *scenario.Scenario, flags string, first uint64, schedules int) {
	t.Helper()
	factory, err := engines.Find(engines.Default)
	if err != nil {
		t.Fatal(err)
	}
	run := 0
	err = bench.Fuzz(t.Context(), draw, first, schedules, factory, func(o bench.Outcome) {
		run++
		if o.Failed() {
			t.Errorf("replay with: go run ./cmd/peerstat-lab fuzz %s--thorough=%t --schedules 1 --seed %d\n%s", flags, o.Scenario.Thorough, o.Scenario.Seed, o)
		}
	})
	if err != nil || run != schedules {
		t.Errorf("%d schedules ran, ending with %v", run, err)
	}
}

func TestStandardDays(t *testing.T) {
	testtool.Long(t)
	factory, err := engines.Find(engines.Default)
	if err != nil {
		t.Fatal(err)
	}
	for i, o := range []scenario.Options{
		{Nodes: 1, Day: scenario.Ordinary},
		{Nodes: 2, Day: scenario.Lossy},
		{Nodes: 3, Day: scenario.Lossy},
		{Nodes: 1000, Day: scenario.Lossy, Warmup: 2, Epochs: 1},
		{Nodes: 1000, Day: scenario.Bad},
		{Nodes: 1000, Day: scenario.Lossy, Layout: scenario.World, Epochs: 2},
		{Nodes: 1000, Day: scenario.Lossy, Layout: scenario.Many, Epochs: 2},
		{Nodes: 100, Day: scenario.Bad, Gauges: 16, Counters: 64},
	} {
		o.Seed = uint64(i)
		t.Run(fmt.Sprintf("%d %s %s %d", o.Nodes, o.Day, o.Layout, o.Gauges), func(t *testing.T) {
			t.Parallel()
			s, err := scenario.New(o)
			if err != nil {
				t.Fatal(err)
			}
			outcome := bench.Try(t.Context(), s, factory)
			if outcome.Err != nil {
				t.Fatal(outcome.Err)
			}
			if r := outcome.Report; outcome.Failed() || r.Wait.Pairs == 0 || r.Wait.Max == clock.Never {
				t.Errorf("%+v\n%s", o, r)
			}
		})
	}
}

func TestEveryNodeReadsTheHistoryAfterAMassRestart(t *testing.T) {
	testtool.Long(t)
	wantSound(t, scenario.Settling, "--mode settling ", 4302392, 1)
}
