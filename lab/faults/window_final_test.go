package faults

import (
	"strconv"
	"testing"
	"time"

	"peerstat/internal/base/clock"
	"peerstat/internal/figures/summary"
	"peerstat/internal/protocol/node"
	"peerstat/internal/testtool"
	"peerstat/internal/testtool/known"
	"peerstat/lab/scenario"
	"peerstat/lab/sim"
)

// writers is a fleet of seven whose running nodes each add 1 to a counter in every epoch.
type writers struct {
	*fleet
	// confirmed is the number of writes that were counted, by epoch.
	confirmed map[int64]int
}

// startWriters gives each node expect as its --expect.
func startWriters(t *testing.T, expect int) *writers {
	options := sim.Options{Unfed: true, Unchecked: true, Configure: func(_ int, cfg *node.Config) { cfg.Expect = expect }}
	return &writers{startWith(t, inRegions(t, ordinary, 4, 3), options), map[int64]int{}}
}

// writeFor writes for some time, and returns the last whole minute's end.
func (w *writers) writeFor(span time.Duration) time.Duration {
	for range span / w.s.Epoch {
		for m := range w.s.Nodes {
			if w.Running(m) {
				w.With(m, func(n *node.Node, now clock.Time) {
					if n.Undecided(now) {
						return
					}
					if r, err := n.Record(now, nil, &summary.Batch{Counters: map[string]uint64{"c": 1}}); err == nil && r.Counted {
						w.confirmed[r.Epoch]++
					}
				})
			}
		}
		w.until(w.Now() + w.s.Epoch)
	}
	return (time.Duration(w.Base())*w.s.Epoch + w.Now()).Truncate(time.Minute)
}

// read returns a window as the first node has it, and how many confirmed writes it lacks.
func (w *writers) read(end, span time.Duration) (result node.Result, lacks int) {
	done := false
	w.With(0, func(n *node.Node, now clock.Time) {
		n.Read(now, node.Ask{End: end, Window: span, Once: true}, func(r node.Result, err error) {
			testtool.Must(w.t, err)
			result, done = r, true
		})
	})
	for !done {
		w.until(w.Now() + 100*ms)
	}
	for i := range int64(result.Window.Epochs) {
		lacks += w.confirmed[result.Window.FirstEpoch+i]
	}
	for metric := range result.Figures.Metrics() {
		if metric.Name == "c" {
			has, err := strconv.Atoi(metric.Figures.Total().String())
			testtool.Must(w.t, err)
			lacks -= has
		}
	}
	if lacks < 0 {
		known.Errorf(w.t, "the window is too high by %d", -lacks)
	}
	return result, lacks
}

func TestAForgottenNodesReturnHidesNoOthersDebt(t *testing.T) {
	t.Parallel()
	known.Bug(t, "A final window can still grow", `is final, and lacks`, func(t *testing.T) {
		w := startWriters(t, 0)
		w.until(w.midway(5))
		w.Kill(3)
		w.writeFor(time.Minute)
		testtool.Must(t, w.forgetNodes(0, 3))
		w.writeFor(2 * time.Minute)
		w.Cut(scenario.Nodes(4))
		end := w.writeFor(4 * time.Minute)
		w.Start(3, scenario.SameDisk)
		w.writeFor(4 * time.Minute)
		if r, lacks := w.read(end-time.Minute, 2*time.Minute); r.Final && lacks > 0 {
			t.Errorf("the window is final, and lacks %d writes of the node that is cut off (owed: %d)", lacks, r.Window.Owed)
		}
	})
}

// A node accounts for an hour of its absence at most, and under --expect the fleet goes on expecting it.
func TestANodeThatIsBackAfterOverAnHourOwesNothing(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	known.Bug(t, "A window that has every write can stay owed", `has every write, and owes`, func(t *testing.T) {
		w := startWriters(t, 7)
		w.until(w.midway(5))
		w.Kill(3)
		end := w.writeFor(70 * time.Minute)
		w.Start(3, scenario.SameDisk)
		w.writeFor(4 * time.Minute)
		if r, lacks := w.read(end, 5*time.Minute); lacks > 0 {
			t.Errorf("the window lacks %d writes", lacks)
		} else if r.Window.Owed > 0 {
			t.Errorf("the window has every write, and owes %d (final: %v)", r.Window.Owed, r.Final)
		}
	})
}

// In this schedule the whole fleet loses power, and is back on its disks 150 s later.
func TestNothingStaysOwedAfterAPowerCut(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	known.Bug(t, "A window that has every write can stay owed", `with every write settled, nothing is owed`, inDraws(20, func() *scenario.Scenario {
		return scenario.Settling(100353)
	}))
}
