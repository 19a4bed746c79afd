package faults

import (
	"fmt"
	"testing"
	"time"

	"peerstat/internal/base/clock"
	"peerstat/internal/figures/summary"
	"peerstat/internal/protocol/node"
	"peerstat/internal/testtool"
	"peerstat/lab/scenario"
	"peerstat/lab/sim"
)

func TestSixteenGaugesAndSixtyFourCountersOnABadDay(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	s := plan(t, scenario.Options{Nodes: 200, Day: scenario.Bad, Gauges: 16, Counters: 64})
	f := start(t, s)
	f.until(s.End())
	r := f.check()
	t.Logf("wait p99 %v, max %v; %.0f bytes a node", r.Wait.P99, r.Wait.Max, r.Bytes.Mean)
	for _, e := range r.Epochs[s.Warmup:] {
		if got := e.Answer.Figures; !e.Owed || got == nil || len(got.Gauges) != 16 || len(got.Counters) != 64 {
			t.Errorf("epoch %d does not carry all 80 metrics", e.Epoch)
		}
	}
	if r.Wait.Infinite > 0 {
		t.Errorf("connected nodes were left out: %+v", r.Wait)
	}
}

func TestOneNameAsGaugeAndCounter(t *testing.T) {
	t.Parallel()
	s := inRegions(t, lossy, 20, 10)
	// Some nodes write it as a gauge, some as a counter, some as both and some not at all.
	s.Gauges, s.Counters, s.Sparse = []string{"load"}, []string{"load"}, 0.5
	f := start(t, s)
	figures := f.wantWhole(3, f.all).Total.Summary()
	for _, kind := range []summary.Kind{summary.Gauge, summary.Counter} {
		if m := figures.Metric(kind, "load"); m == nil || m.Nodes == 0 || m.Nodes == 30 {
			t.Errorf("the %s is %+v", kind, m)
		}
	}
	f.check()
}

// The checker knows only a scenario's own metrics, so this test works out the figures itself.
func TestEstablishedMetricsSurviveTheHeadlinesLimit(t *testing.T) {
	testtool.Long(t)
	each(t, map[string]scenario.Disk{"no restarts": "", "restarts with disks": scenario.SameDisk, "restarts without": scenario.EmptyDisk},
		func(t *testing.T, disk scenario.Disk) {
			const nodes, established, flooded, last = 30, 8, 4, 30
			f := startWith(t, inRegions(t, lossy, 20, 7, 2, 1), sim.Options{Unfed: true})
			writers := map[int64]map[string]int{}
			for epoch := int64(1); epoch <= last; epoch++ {
				f.until(f.Open(epoch) + f.Length/10)
				if epoch >= flooded && disk != "" {
					// Early or late in the window, three nodes an epoch, and every node in turn.
					f.until(f.Now() + f.Length*time.Duration(epoch%3*4)/10)
					for i := range int64(3) {
						f.restart(int(epoch+10*i)%nodes, disk)
					}
				}
				writers[epoch] = map[string]int{}
				for _, m := range f.all {
					b := summary.Batch{Gauges: map[string]float64{}}
					for i := range established {
						b.Gauges[fmt.Sprint("old_", i)] = 1
					}
					for i := 0; i < 16 && epoch >= flooded; i++ {
						b.Gauges[fmt.Sprint("new_", epoch, "_", m/2, "_", i)] = 1
					}
					receipt, err := f.Write(m, &b)
					if err != nil {
						t.Fatal(err)
					}
					for name := range b.Gauges {
						if receipt.Counted {
							writers[epoch][name]++
						}
					}
				}
			}
			f.until(f.Deadline(last) + f.Length/20)
			seen := 0
			for _, p := range f.Record().Processes {
				for _, a := range p.Answers {
					if !a.Final || a.Figures == nil || a.Epoch < flooded {
						continue
					}
					seen++
					for i := range established {
						if g := a.Figures.Gauges[fmt.Sprint("old_", i)]; g.Count != a.Figures.Counted {
							t.Fatalf("epoch %d: old_%d has %d readings from %d nodes", a.Epoch, i, g.Count, a.Figures.Counted)
						}
					}
					for name, g := range a.Figures.Gauges {
						if a.Figures.Counted == writers[a.Epoch]["old_0"] && g.Count != writers[a.Epoch][name] || g.Sum != float64(g.Count) {
							t.Fatalf("epoch %d: %s is %+v, and %d wrote it", a.Epoch, name, g, writers[a.Epoch][name])
						}
					}
				}
			}
			headline := f.final(last, f.all).Total.Summary()
			if seen < 20*last || headline.SeriesShards == 0 || len(headline.Dropped) > 0 || headline.MoreDropped {
				t.Errorf("%d answers were checked, and the last has %d series shards and drops %v", seen, headline.SeriesShards, headline.Dropped)
			}
			for name := range writers[last] {
				if place := headline.Locate(summary.Key{Kind: summary.Gauge, Name: name}); place != summary.Held && place != summary.InSeriesShard {
					t.Errorf("%s is neither in the last headline nor left to its series shard", name)
				}
			}
			// The series shards of the first flooded epoch are long gone from every node but their replicas.
			for _, epoch := range []int64{last, last - 1, flooded + 1, flooded} {
				for _, m := range []int{0, 21, 29} {
					wantGauges(t, f.readAll(epoch, m), writers[epoch])
				}
			}
		})
}

// readAll returns all of an epoch's metrics, as one machine reads them.
func (f *fleet) readAll(epoch int64, machine int) (result node.Result) {
	f.t.Helper()
	done := false
	f.With(machine, func(n *node.Node, now clock.Time) {
		n.Read(now, node.Ask{Epoch: new(f.Base() + epoch)}, func(r node.Result, err error) {
			if result, done = r, true; err != nil || r.Total == nil {
				f.t.Errorf("epoch %d: #%d reads %+v, %v", epoch, machine, r.Answer, err)
			}
		})
	})
	for !done {
		f.until(f.Now() + 100*ms)
	}
	return result
}

// wantGauges demands a reading of 1 from each writer of each gauge, and nothing else. Only a metric that counts fewer nodes may have fewer.
func wantGauges(t *testing.T, r node.Result, writers map[string]int) {
	t.Helper()
	readings, want, lacking := 0, 0, 0
	for m, holder := range r.Figures.Metrics() {
		readings, lacking = readings+m.Nodes, max(lacking, writers["old_0"]-holder.Counted)
		if m.Nodes > writers[m.Name] || m.Nodes < writers[m.Name]-lacking || m.Sum() != float64(m.Nodes) || m.Incomplete > 0 {
			t.Errorf("epoch %d: %s has %d readings, and %d wrote it", r.Epoch, m.Name, m.Nodes, writers[m.Name])
		}
	}
	for _, n := range writers {
		want += n
	}
	if dropped, more := r.Figures.Dropped(); readings < want-24*lacking || len(dropped) > 0 || more {
		t.Errorf("epoch %d: %d readings of %d, with %d nodes lacking, and %v dropped", r.Epoch, readings, want, lacking, dropped)
	}
}
