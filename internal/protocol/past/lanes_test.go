package past_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"peerstat/internal/base/clock"
	"peerstat/internal/figures/summary"
	"peerstat/internal/protocol/node"
	"peerstat/lab/scenario"
)

// A node dies between an epoch's headline and its series shards. The metrics have labels in the other epochs, and none in that one.
func TestAWindowTakesFromEachHeadlineWhatThatHolds(t *testing.T) {
	t.Parallel()
	const plain, victim, reader = 9, 5, 0
	f := newFleet(t, scenario.Options{Seed: 1, Nodes: 12}, smallSeriesShards)
	f.routesIn = func(epoch int64) int {
		if epoch == plain {
			return 0
		}
		return 3
	}
	f.strain(victim, plain)
	f.after(plain, -second)
	for _, m := range f.all { // Another metric keeps the series shards in use.
		f.With(m, func(n *node.Node, now clock.Time) {
			for route := range 600 {
				labels, _ := summary.NewLabels(map[string]string{"route": fmt.Sprint(route)})
				if _, err := n.Record(now, nil, &summary.Batch{Labels: labels, Counters: map[string]uint64{"other": 1}}); err != nil {
					t.Fatal(err)
				}
			}
		})
	}
	f.after(plain, 250*time.Millisecond)
	f.Kill(victim)
	f.after(plain+1, 16*second)
	one, err := f.read(reader, plain, node.Ask{})
	if err != nil || one.Total == nil {
		t.Fatal(err, one.Reason)
	}
	if one.Total.Counted < len(f.all) || !slices.ContainsFunc(one.Figures.Summaries, func(s *summary.Summary) bool { return s.Counted < len(f.all) }) {
		t.Fatal("the crash did not fall between the headline and the series shards")
	}
	f.want(reader, plain, node.Ask{}, f.everyone(plain, plain))
	for _, ask := range []node.Ask{{}, {ByRegion: true}, {Metrics: []string{"hits2", "ms"}}} {
		ask.Window = 30 * second
		f.want(reader, plain+1, ask, f.everyone(plain-1, plain+1))
	}
	f.after(plain+9, 3*second) // Its minute has settled by now.
	f.want(reader+1, plain+9, node.Ask{Window: 160 * second}, f.everyone(plain-6, plain+9))
}

// The read begins when the headline counts everyone and no series shard has come, so the minute seems whole.
func TestAMinuteOwesTheNodesThatItsSeriesShardsLack(t *testing.T) {
	t.Parallel()
	const victim, reader = 5, 0
	f := newFleet(t, scenario.Options{Seed: 1, Nodes: 12}, smallSeriesShards)
	last := f.minuteFrom(4) + 5
	f.strain(victim, last)
	f.after(last, 250*time.Millisecond)
	f.Kill(victim)
	for f.Answer(reader, last).Total == nil {
		f.runTo(f.Now() + time.Millisecond)
	}
	ask := f.minutes(last-5, last, node.Ask{Metrics: []string{"hits2"}})
	for _, when := range []string{"before the series shards have come", "at the deadline"} {
		r, err := f.read(reader, 0, ask)
		if err != nil || r.Window == nil {
			t.Fatal(err, r.Reason)
		}
		if hits, _ := r.Figures.Metric(summary.Counter, "hits2"); f.Answer(reader, last).Total.Counted < len(f.all) || hits.Whole() == len(f.all) {
			t.Fatal("the crash did not fall between the headline and the series shards")
		}
		if r.Window.Owed != 1 || !r.Window.Open {
			t.Errorf("%s the window is %+v", when, r.Window)
		}
		f.runTo(f.s.Calendar().Deadline(last))
	}
}

// A node dies between an epoch's headline and its series shards, and the next epoch lacks it in both. So both have the same lowest count.
func TestAWindowSaysThatAnEpochsSeriesShardsCountedOtherNodes(t *testing.T) {
	t.Parallel()
	const victim, reader = 5, 0
	f := newFleet(t, scenario.Options{Seed: 1, Nodes: 12}, smallSeriesShards)
	crash := f.minuteFrom(4) + 6
	f.strain(victim, crash)
	f.after(crash, 250*time.Millisecond)
	f.Kill(victim)
	f.after(crash+2, 16*second)
	for _, c := range []struct {
		last   int64
		epochs time.Duration
		differ bool
	}{{crash - 1, 2, false}, {crash + 1, 2, true}, {crash + 2, 2, false}, {crash + 2, 10, true}} {
		r, err := f.read(reader, c.last, node.Ask{Metrics: []string{"hits2"}, Window: c.epochs * 10 * second})
		if err != nil || r.Window == nil {
			t.Fatal(err, r.Reason)
		}
		if _, shard := r.Figures.Metric(summary.Counter, "hits2"); shard.Counted != r.Window.Counted || r.Window.SeriesShardsDiffer != c.differ {
			t.Errorf("%d epochs up to %d after the crash have a series shard of %d nodes, in %+v", c.epochs, c.last-crash, shard.Counted, r.Window)
		}
	}
}

// strain has a machine run late at the two closes before an epoch's. That epoch's series shards then close 0.3 s after its headline.
func (f *fleet) strain(machine int, before int64) {
	for epoch := before - 2; epoch < before; epoch++ {
		f.after(epoch, -100*time.Millisecond)
		f.Pause(machine)
		f.after(epoch, 100*time.Millisecond)
		f.Resume(machine)
	}
}
