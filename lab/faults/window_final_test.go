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
	return w.ask(node.Ask{End: end, Window: span, Once: true})
}

func (w *writers) ask(window node.Ask) (result node.Result, lacks int) {
	done := false
	w.With(0, func(n *node.Node, now clock.Time) {
		n.Read(now, window, func(r node.Result, err error) {
			testtool.Must(w.t, err)
			result, done = r, true
		})
	})
	for !done {
		w.until(w.Now() + 100*ms)
	}
	if result.Window == nil {
		w.t.Fatalf("no window: %s", result.Reason)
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

// expectFinal checks that a window has every write but some that are lost, and is final.
func (w *writers) expectFinal(end, span time.Duration, lost int) {
	w.t.Helper()
	if r, lacks := w.read(end, span); lacks > lost || r.Window.Owed > 0 || !r.Final {
		w.t.Errorf("the window of %v lacks %d writes, and owes %d (final: %v)", span, lacks, r.Window.Owed, r.Final)
	}
}

// In a fleet of over 64, no other region knows when this one's nodes began.
func TestARegionThatStartsJustAfterTheFleetOwesNothingFromBefore(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	for _, late := range []int{1, 10} {
		s := inRegions(t, ordinary, 40, 20, 9, 1)
		for _, m := range span(len(s.Nodes)-late, len(s.Nodes)) {
			s.Nodes[m].Spare = true
			s.Add(scenario.Event{At: s.Calendar().Close(0) + 100*ms, Action: scenario.Start, Node: m})
		}
		w := &writers{startWith(t, s, sim.Options{Unfed: true, Unchecked: true}), map[int64]int{}}
		w.until(w.midway(0))
		w.expectFinal(w.writeFor(5*time.Minute)-2*time.Minute, 4*time.Minute, 0)
	}
}

func TestANodesReturnHidesNoOthersDebt(t *testing.T) {
	t.Parallel()
	for name, goes := range map[string]func(w *writers){
		"forgotten": func(w *writers) {
			w.Kill(3)
			w.writeFor(time.Minute)
			testtool.Must(w.t, w.forgetNodes(0, 3))
		},
		"crashed": func(w *writers) { w.Kill(3) },
		"stopped": func(w *writers) { w.Stop(3) },
		"left":    func(w *writers) { w.Leave(3) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for _, debtor := range []int{1, 2, 4} { // At least one is next to it by id.
				w := startWriters(t, 0)
				w.until(w.midway(5))
				goes(w)
				w.writeFor(2 * time.Minute)
				heal := w.Cut(scenario.Nodes(debtor))
				end := w.writeFor(4 * time.Minute)
				w.Start(3, scenario.SameDisk)
				w.writeFor(4 * time.Minute)
				if r, lacks := w.read(end-time.Minute, 2*time.Minute); r.Final || r.Window.Owed != 12 || lacks != 12 {
					t.Errorf("the window lacks %d writes of node %d, which is cut off, and owes %d (final: %v)", lacks, debtor, r.Window.Owed, r.Final)
				}
				heal()
				w.expectFinal(w.writeFor(3*time.Minute)-2*time.Minute, 12*time.Minute, 0)
			}
		})
	}
}

func TestANodeThatIsBackAfterOverAnHourOwesNothing(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	w := startWriters(t, 7)
	w.until(w.midway(5))
	w.Kill(3)
	end := w.writeFor(70 * time.Minute)
	w.Start(3, scenario.SameDisk)
	w.writeFor(4 * time.Minute)
	w.expectFinal(end, 5*time.Minute, 0)
}

// By then no roster has the debtor's name.
func TestANodeThatIsBackAfterOverAnHourHidesNoNeighboursDebt(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	for _, debtor := range []int{1, 2} {
		w := startWriters(t, 0)
		w.until(w.midway(5))
		w.Kill(3)
		heal := w.Cut(scenario.Nodes(debtor))
		end := w.writeFor(70 * time.Minute)
		w.Start(3, scenario.SameDisk)
		w.writeFor(4 * time.Minute)
		for _, end := range []time.Duration{end - time.Hour, end} {
			if r, lacks := w.read(end, 2*time.Minute); r.Final {
				t.Errorf("the window is final, and lacks %d writes of node %d", lacks, debtor)
			}
		}
		heal()
		w.writeFor(3 * time.Minute)
		w.expectFinal(end, 70*time.Minute, 0)
	}
}

func TestAForgottenNodeOrRegionOwesNothing(t *testing.T) {
	t.Parallel()
	for name, gone := range map[string][]int{"nodes": {2, 3}, "a region": {4, 5, 6}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := startWriters(t, 0)
			w.until(w.midway(11))
			for _, m := range gone {
				w.Kill(m)
			}
			end := w.writeFor(17 * time.Minute)
			if r, _ := w.read(end-2*time.Minute, 10*time.Minute); r.Final || r.Window.Owed != int64(60*len(gone)) {
				t.Errorf("the window owes %d (final: %v)", r.Window.Owed, r.Final)
			}
			if name == "nodes" {
				testtool.Must(t, w.forgetNodes(0, gone...))
			} else {
				w.With(0, func(n *node.Node, now clock.Time) { testtool.Must(t, n.Forget(now, w.s.RegionName(4), 0)) })
			}
			w.expectFinal(w.writeFor(4*time.Minute)-time.Minute, 21*time.Minute, 0)
		})
	}
}

func TestNodesThatHaveAgedOutCanBeForgotten(t *testing.T) {
	t.Parallel()
	w := startWriters(t, 0)
	w.until(w.midway(11))
	w.Kill(5)
	w.Kill(6)
	if r, _ := w.read(w.writeFor(30*time.Minute)-3*time.Minute, time.Minute); r.Final || r.Window.Expected != 5 {
		t.Errorf("the window expects %d nodes (final: %v)", r.Window.Expected, r.Final)
	}
	if err := w.forgetNodes(0, 4, 5); err == nil {
		t.Error("a node that is up was forgotten")
	}
	testtool.Must(t, w.forgetNodes(0, 5, 6))
	w.expectFinal(w.writeFor(3*time.Minute)-time.Minute, 32*time.Minute, 0)
}

func TestDebtsOfNodesThatAreBackKeepNoLaterWindowOpen(t *testing.T) {
	t.Parallel()
	w := startWriters(t, 0)
	w.until(w.midway(11))
	w.Kill(2)
	w.Kill(5)
	w.writeFor(16 * time.Minute)
	w.Start(2, scenario.EmptyDisk)
	w.Start(5, scenario.EmptyDisk)
	w.expectFinal(w.writeFor(5*time.Minute)-time.Minute, 2*time.Minute, 0)
}

func TestAnEpochWithOneStopAndOneStartOwesNothing(t *testing.T) {
	t.Parallel()
	w := startEphemeral(t, inRegions(t, ordinary, 4, 3), 0)
	w.until(w.midway(11))
	w.Kill(2)
	w.Stop(3)
	w.writeFor(20 * time.Second)
	w.Start(2, scenario.SameDisk)
	w.expectFinal(w.writeFor(5*time.Minute)-time.Minute, 5*time.Minute, 0)
}

// In this schedule the whole fleet loses power, and is back on its disks 150 s later.
func TestNothingStaysOwedAfterAPowerCut(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	inDraws(20, func() *scenario.Scenario { return scenario.Settling(100353) })(t)
}

// In a fleet of over 64 a node has only its own region's names, and in a region of over 1,024 only its roster shard's.
func TestLargeFleetsAreOwedByName(t *testing.T) {
	testtool.Long(t)
	each(t, map[string][]int{"small regions": {70, 3, 2, 1, 1, 1, 1, 1}, "several roster shards": {1100, 1, 1, 1}}, func(t *testing.T, sizes []int) {
		w := &writers{startWith(t, inRegions(t, ordinary, sizes...), sim.Options{Unfed: true, Unchecked: true}), map[int64]int{}}
		last := len(w.all) - 1
		w.until(w.midway(5))
		w.writeFor(10 * time.Second)
		heal := w.Cut(scenario.Nodes(20))
		for _, m := range []int{12, last} {
			w.Kill(m)
			w.Stop(m - 1)
			w.Leave(m - 2)
		}
		end := w.writeFor(time.Minute)
		w.Start(12, scenario.SameDisk)
		w.Start(last, scenario.SameDisk)
		w.writeFor(2 * time.Minute)
		if r, lacks := w.read(end, time.Minute); r.Final || r.Window.Owed == 0 || lacks == 0 {
			t.Errorf("the window lacks %d writes, and owes %d (final: %v)", lacks, r.Window.Owed, r.Final)
		}
		heal()
		w.Start(11, scenario.SameDisk)
		w.Start(last-1, scenario.SameDisk)
		w.writeFor(2 * time.Minute)
		w.expectFinal(end+time.Minute, 3*time.Minute, 0)
	})
}

func TestAStopThatTheFleetMissedOwesNothingOnAnEmptyDisk(t *testing.T) {
	t.Parallel()
	w := startWriters(t, 0)
	w.until(w.midway(5))
	w.writeFor(time.Minute)
	w.Stop(3)
	for w.Running(3) {
		w.until(w.Now() + ms)
	}
	for _, m := range without(w.all, 3) {
		w.Kill(m)
		w.Start(m, scenario.SameDisk)
	}
	w.writeFor(time.Minute)
	w.Start(3, scenario.EmptyDisk)
	w.expectFinal(w.writeFor(5*time.Minute)-3*time.Minute, 4*time.Minute, 0)
}

func TestAClonesStopHidesNoDebtOfItsOriginal(t *testing.T) {
	t.Parallel()
	s := inRegions(t, ordinary, 4, 3)
	clone := s.AddSpare(3, s.Nodes[3].Region)
	w := &writers{startWith(t, s, sim.Options{Unfed: true, Unchecked: true}), map[int64]int{}}
	w.until(w.midway(5))
	heal := w.Cut(scenario.Nodes(3))
	w.Do(scenario.Event{Action: scenario.Start, Node: clone, Disk: scenario.SameDisk, DiskOf: 3})
	w.writeFor(30 * time.Second)
	w.Stop(clone)
	end := w.writeFor(5*time.Minute) - 2*time.Minute
	if r, lacks := w.read(end, time.Minute); lacks > 0 && r.Final {
		t.Errorf("the window lacks %d writes, and is final", lacks)
	}
	heal()
	w.writeFor(2 * time.Minute)
	if _, lacks := w.read(end, 3*time.Minute); lacks > 0 {
		t.Errorf("%d writes are lost", lacks)
	}
}

// The original is cut off as the clone ends, so it cannot tell the fleet that it still runs.
func TestACloneThatHearsItsOriginalDoesNotEndTheName(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	const original = 3
	for name, ends := range map[string]func(w *writers, clone int){
		"it stops": func(w *writers, clone int) { w.Stop(clone) },
		"it leaves": func(w *writers, clone int) {
			w.Leave(clone)
			w.until(w.Close(w.At(w.Now())+1) - 100*ms)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w, clone := startCloned(t, original, nil)
			ends(w, clone)
			heal := w.Cut(scenario.Nodes(original))
			end := w.writeFor(5*time.Minute) - 2*time.Minute
			if r, lacks := w.read(end, time.Minute); lacks != 6 || r.Window.Owed != 6 || r.Final {
				t.Errorf("the window lacks %d writes, and owes %d (final: %v)", lacks, r.Window.Owed, r.Final)
			}
			heal()
			w.writeFor(3 * time.Minute)
			w.expectFinal(end, 3*time.Minute, 0)
		})
	}
}

func TestClonesThatStopTogetherOweNothing(t *testing.T) {
	t.Parallel()
	const original = 3
	w, clone := startCloned(t, original, func(_ int, cfg *node.Config) { cfg.Ephemeral = true })
	w.Stop(clone)
	w.Stop(original)
	w.expectFinal(w.writeFor(5*time.Minute)-2*time.Minute, 3*time.Minute, 0)
}

// startCloned runs a second process of a node's name for long enough that the two have met.
func startCloned(t *testing.T, original int, configure func(int, *node.Config)) (w *writers, clone int) {
	s := inRegions(t, ordinary, 4, 3)
	clone = s.AddSpare(original, s.Nodes[original].Region)
	w = &writers{startWith(t, s, sim.Options{Unfed: true, Unchecked: true, Configure: configure}), map[int64]int{}}
	w.until(w.midway(5))
	w.Start(clone, scenario.EmptyDisk)
	w.writeFor(30 * time.Second)
	return w, clone
}
