package faults

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"testing"
	"time"

	"peerstat/internal/base/clock"
	"peerstat/internal/figures/summary"
	"peerstat/internal/protocol/node"
	"peerstat/internal/protocol/settle"
	"peerstat/internal/testtool"
	"peerstat/lab/scenario"
)

// keptRows tells of each row that a machine stores.
type keptRows struct {
	settle.Store
	note func(settle.Key)
}

func (k keptRows) Put(row settle.Row) {
	k.note(row.Key)
	k.Store.Put(row)
}

// Fourteen sites of one node sell a million, and then 1 each a minute. Over an hour later a cut takes all the replicas of one history shard.
// From its start until well after the heal, every read has at least the sales from before the cut, or fails.
func TestALongWindowInACutIsWholeOrFails(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	const metric, million = "c1", 1_000_000
	metricShard := summary.MetricShardsOf([]string{metric})
	for name, historyShard := range map[string]settle.Shard{
		"the counts of nodes": settle.TopShard(0), "the metric": settle.TopShard(metricShard[len(metricShard)-1]),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			replicas, watching := map[int]bool{}, false
			s := openShops(t, func(machine int, cfg *node.Config) {
				cfg.Rows = keptRows{cmp.Or[settle.Store](cfg.Rows, new(settle.Memory)), func(key settle.Key) {
					if watching && key.Shard() == historyShard && key.Span == settle.Hour && key.Level == settle.History {
						replicas[machine] = true
					}
				}}
			}, slices.Repeat([]int{1}, 14)...)
			s.until(s.midway(s.first))
			s.sell(million, false, 0)
			sold := float64(million)
			for watching = true; s.Now() < 75*time.Minute; sold += float64(len(s.all)) {
				s.sell(1, false, s.all...)
				s.until(s.Now() + 5*time.Minute)
			}
			away := slices.Sorted(maps.Keys(replicas))
			if len(away) != settle.HistoryReplicas {
				t.Fatalf("the history shard's replicas are %v", away)
			}
			var whole, failed int
			readAll := func(span time.Duration) {
				for end := s.Now() + span; s.Now() < end; s.until(s.Now() + 3*time.Second) {
					for _, m := range s.all {
						s.readDay(m, metric, func(ask node.Ask, sum float64, err error) {
							if err != nil {
								failed++
							} else if whole++; sum != sold {
								t.Errorf("at %v #%d reads %v of %v for %+v", s.Now(), m, sum, sold, ask)
							}
						})
					}
				}
			}
			heal := s.Cut(scenario.Nodes(away...))
			readAll(2 * time.Minute)
			heal()
			readAll(90 * time.Second)
			s.until(s.Now() + 30*time.Second)
			t.Logf("%d reads are whole, and %d fail", whole, failed)
			whole, failed = 0, 0
			if readAll(6 * time.Second); whole == 0 || failed > 0 {
				t.Errorf("two minutes after the heal %d reads are whole, and %d fail", whole, failed)
			}
		})
	}
}

// readDay reads a counter's last day as a window, by region, and by steps, and gives each sum to done.
func (s shops) readDay(machine int, metric string, done func(ask node.Ask, sum float64, err error)) {
	s.With(machine, func(n *node.Node, now clock.Time) {
		end := now.Wall.Truncate(time.Minute)
		for _, ask := range []node.Ask{{}, {ByRegion: true}, {End: end, Step: 5 * time.Minute}} {
			if ask.Step > 0 {
				ask.Window = (end - s.Open(s.Base()+s.first)).Truncate(ask.Step) + ask.Step
			}
			ask.Metrics, ask.Window, ask.Once = []string{metric}, cmp.Or(ask.Window, 24*time.Hour), true
			n.Read(now, ask, func(r node.Result, err error) {
				sum := 0.0
				for _, step := range append(r.Steps, r) {
					if m, _ := step.Figures.Metric(summary.Counter, metric); m != nil {
						sum += m.Sum()
					}
				}
				if err == nil && r.Reason != "" {
					err = errors.New(r.Reason)
				}
				done(ask, sum, err)
			})
		}
	})
}

// Every node evicts most minutes of the last hour, and some of the hour before. The day's million is read all the same.
// Then a cut takes the replicas, and their stand-ins evict too. Each read has the million, or fails.
func TestStandInsThatEvictAreNotTakenForReplicas(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	const metric, million = "c1", 1_000_000
	disks, replicas := make([]settle.Memory, 14), map[int]bool{}
	s := openShops(t, func(machine int, cfg *node.Config) {
		cfg.Rows = keptRows{&disks[machine], func(key settle.Key) {
			if key.Shard() == settle.TopShard(0) && key.Span == settle.Hour && key.Level == settle.History {
				replicas[machine] = true
			}
		}}
	}, slices.Repeat([]int{1}, len(disks))...)
	s.until(s.midway(s.first))
	for s.sell(million, false, 0); s.Now() < 75*time.Minute; s.until(s.Now() + time.Minute) {
		s.sell(1, false, s.all...)
	}
	for m := range disks {
		disks[m].Ceiling = (disks[m].Capacity() + disks[m].Excess()) / 10
	}
	s.until(s.Now() + time.Minute)
	readAll := func(mayFail bool) {
		for _, m := range s.all {
			s.readDay(m, metric, func(ask node.Ask, sum float64, err error) {
				if ask.Step == 0 && (err == nil && sum < million || err != nil && !mayFail) {
					t.Errorf("at %v #%d reads %v (%v) for %+v", s.Now(), m, sum, err, ask)
				}
			})
		}
		s.until(s.Now() + 3*time.Second)
	}
	readAll(false)
	s.until(s.Close(s.At(s.Now())+3) + 2*time.Second) // Those reads have ended, and no answer will show the cut for most of an epoch.
	s.Cut(scenario.Nodes(slices.Sorted(maps.Keys(replicas))...))
	for range 40 {
		readAll(true)
	}
	s.until(s.Now() + 30*time.Second)
}
