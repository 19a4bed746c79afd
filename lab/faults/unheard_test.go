package faults

import (
	"slices"
	"testing"
	"time"

	"peerstat/internal/base/clock"
	"peerstat/internal/figures/summary"
	"peerstat/internal/protocol/node"
	"peerstat/internal/protocol/roster"
	"peerstat/internal/testtool"
	"peerstat/lab/scenario"
	"peerstat/lab/sim"
)

// These are of processes that take writes while nothing tells the fleet that they run.

func TestAnOldFolderDoesNotSpeakForTheEpochsOfAnother(t *testing.T) {
	each(t, map[string]bool{"the other comes back": true, "the name is forgotten": false}, func(t *testing.T, comesBack bool) {
		w, first, _ := startReused(t)
		w.Stop(reused)
		w.writeFor(10 * time.Second)
		w.SwapDisks(reused, first)
		w.Start(reused, scenario.EmptyDisk)
		w.writeFor(time.Minute)
		heal := w.Cut(scenario.Nodes(reused))
		end := w.writeFor(2 * time.Minute)
		w.Kill(reused)
		heal()
		w.SwapDisks(reused, first)
		w.Start(reused, scenario.SameDisk)
		w.writeWatching(3 * time.Minute)
		w.expectOwed(end, 1)
		w.expectFinal(w.writeFor(2*time.Minute)-2*time.Minute, time.Minute, 0)
		lost := 0
		if comesBack {
			w.Stop(reused)
			w.writeFor(10 * time.Second)
			w.SwapDisks(reused, first)
			w.Start(reused, scenario.SameDisk)
		} else {
			testtool.Must(t, w.forgetNodes(0, reused))
			lost = 12
		}
		w.expectFinal(w.writeFor(4*time.Minute)-2*time.Minute, 10*time.Minute, lost)
	})
}

func TestASiteThatBootsBeforeItsUplinkLeavesNoFinalMinuteShort(t *testing.T) {
	each(t, map[string]func(w *writers, site []int, spare int){
		"alone": func(*writers, []int, int) {},
		"beside a newcomer": func(w *writers, _ []int, spare int) {
			w.Start(spare, scenario.EmptyDisk)
			w.until(w.Now() + time.Minute)
			w.Kill(spare)
		},
		"and crashes": func(w *writers, site []int, _ int) {
			w.writeFor(2 * time.Minute)
			for _, m := range site {
				w.Kill(m)
				w.Start(m, scenario.SameDisk)
			}
		},
	}, func(t *testing.T, meanwhile func(*writers, []int, int)) {
		for _, size := range []int{3, 6} {
			s, site := inRegions(t, ordinary, 4, size+1), span(4, 4+size)
			spare := 4 + size
			s.Nodes[spare].Spare, s.Seeds = true, []int{0, 1, 4}
			w := startMidMinute(t, s)
			w.writeFor(time.Minute)
			heal := w.restartIntoCut(site, scenario.SameDisk, spare)
			meanwhile(w, site, spare)
			w.expectAwaitedThroughCut(func() {
				heal()
				w.Start(spare, scenario.SameDisk)
			}, 4+size)
		}
	})
}

// expectWriters checks that so many nodes confirm a write now.
func (w *writers) expectWriters(nodes int) {
	w.t.Helper()
	epoch := w.Base() + w.At(w.Now())
	if w.writeFor(w.s.Epoch); w.confirmed[epoch] != nodes {
		w.t.Errorf("%d nodes confirm a write; want %d", w.confirmed[epoch], nodes)
	}
}

func TestAFleetThatStoppedInTurnTakesWritesAgain(t *testing.T) {
	each(t, map[string]struct{ back, writers int }{
		"all are back": {12, 12}, "all but the last": {11, 11}, "two thirds": {8, 8},
	}, func(t *testing.T, c struct{ back, writers int }) {
		w := startMidMinute(t, inRegions(t, ordinary, 12))
		for _, m := range w.all {
			w.stop(m)
		}
		w.until(w.midway(w.At(w.Now()) + 10))
		for m := range c.back {
			w.Start(m, scenario.SameDisk)
		}
		w.writeFor(w.s.Epoch)
		w.expectWriters(c.writers)
	})
}

func TestASiteThatRestartsInsideACutTakesWrites(t *testing.T) {
	t.Parallel()
	w, site := startMidMinute(t, inRegions(t, ordinary, 4, 3)), span(4, 7)
	w.Cut(scenario.Nodes(site...))
	for _, m := range site {
		w.stop(m)
		w.Start(m, scenario.SameDisk)
		w.writeFor(20 * time.Second)
	}
	w.expectWriters(7)
	w.restartIntoCut(site, scenario.SameDisk)
	w.writeFor(20 * time.Second)
	w.expectWriters(7)
}

func TestInputWithNoReceiptIsAwaitedFromASiteThatBootsBeforeItsUplink(t *testing.T) {
	t.Parallel()
	w := startMidMinute(t, inRegions(t, ordinary, 4, 3))
	heal := w.restartIntoCut(span(4, 7), scenario.SameDisk)
	end := w.writeFor(2*time.Minute) + time.Minute
	w.writeWithoutReceipt(4)
	w.writeFor(4 * time.Minute)
	if r, lacks := w.read(end, time.Minute); r.Final && lacks > 0 {
		t.Errorf("a final minute lacks %d write", lacks)
	}
	heal()
	w.writeFor(3 * time.Minute)
	if _, lacks := w.read(end, time.Minute); lacks > 0 {
		t.Errorf("the write is lost")
	}
}

func TestNewcomersDoNotHideNodesThatRestartIntoACut(t *testing.T) {
	t.Parallel()
	s := inRegions(t, ordinary, 13)
	for _, m := range span(9, 13) {
		s.Nodes[m].Spare = true
	}
	w := &writers{startWith(t, s, sim.Options{Unfed: true, Unchecked: true}), map[int64]int{}}
	w.until(w.midway(8))
	heal := w.restartIntoCut(span(5, 9), scenario.SameDisk)
	for _, m := range span(9, 13) {
		w.Start(m, scenario.EmptyDisk)
	}
	end := w.writeFor(3 * time.Minute)
	if a := w.latest(0); a.Status != node.Converged || a.Expected != 9 || a.Departed != 0 || a.Replaced != 4 {
		t.Errorf("while 13 run the answer is %s of %d, with %d departed and %d replaced", a.Status, a.Expected, a.Departed, a.Replaced)
	}
	if listed, whole := w.missing(0, roster.Stopped); !slices.Equal(listed, span(5, 9)) || !whole {
		t.Errorf("it lists %v as stopped (whole: %v)", listed, whole)
	}
	if r, _ := w.read(end-time.Minute, time.Minute); r.Replaced != 4 {
		t.Errorf("a minute has %d replaced", r.Replaced)
	}
	heal()
	w.writeFor(time.Minute)
	if a := w.latest(0); a.Total.Counted != 13 || a.Expected != 13 || a.Departed+a.Replaced != 0 {
		t.Errorf("after the heal it has %d of %d, with %d departed and %d replaced", a.Total.Counted, a.Expected, a.Departed, a.Replaced)
	}
}

// Each kind of fleet takes the count to its readers by another way.
func TestReplacedNodesAreNamedInEveryKindOfFleet(t *testing.T) {
	testtool.Long(t)
	sites := plan(t, scenario.Options{Nodes: 140, Sites: 70, Layout: scenario.Equal})
	each(t, map[string]*scenario.Scenario{"small": inRegions(t, ordinary, 6, 2), "large": inRegions(t, ordinary, 66, 2), "many regions": sites}, func(t *testing.T, s *scenario.Scenario) {
		old := len(s.Nodes) - 1
		spare := s.AddSpare(old, s.Nodes[old].Region)
		s.Nodes[spare].Name = "replacement"
		f := startWith(t, s, sim.Options{Unfed: true, Unchecked: true})
		f.until(f.midway(4))
		f.stop(old)
		f.Start(spare, scenario.EmptyDisk)
		running := append(without(f.all, old), spare)
		for epoch := int64(6); epoch < 16; epoch++ {
			f.wantDeparted(epoch, running, nil, old)
		}
		// The name has no place, so to forget it takes none.
		testtool.Must(t, f.forgetNodes(0, old))
		f.wantWhole(19, running)
		f.Start(old, scenario.SameDisk)
		f.wantDeparted(24, append(running, old), nil)
	})
}

func TestAMinuteSaysThatASiteHadDeparted(t *testing.T) {
	t.Parallel()
	w := startMidMinute(t, inRegions(t, ordinary, 4, 3))
	before := w.writeFor(time.Minute)
	heal := w.restartIntoCut(span(4, 7), scenario.SameDisk)
	end := w.writeFor(4*time.Minute) - 2*time.Minute
	if r, _ := w.read(end, time.Minute); r.Departed != 3 || !slices.Equal(r.DepartedRegions, w.s.Regions[1:]) {
		t.Errorf("the minute says that %d have departed, and the regions %v", r.Departed, r.DepartedRegions)
	}
	if r, _ := w.read(before, time.Minute); r.Departed != 0 {
		t.Errorf("an earlier minute says that %d have departed", r.Departed)
	}
	heal()
	w.writeFor(3 * time.Minute)
	if r, _ := w.read(end, time.Minute); r.Window.Counted != 7 || r.Departed != 0 {
		t.Errorf("once healed the minute counts %d, and says that %d have departed", r.Window.Counted, r.Departed)
	}
}

// restartIntoCut stops some machines, and starts them on one side of a cut, which has some spares too.
func (w *writers) restartIntoCut(machines []int, disk scenario.Disk, spares ...int) (heal func()) {
	for _, m := range machines {
		w.Stop(m)
	}
	w.writeFor(30 * time.Second)
	heal = w.Cut(scenario.Nodes(slices.Concat(machines, spares)...))
	for _, m := range machines {
		w.Start(m, disk)
	}
	return heal
}

func (w *writers) writeWithoutReceipt(m int) { w.writeAs(m, node.Write{NoReceipt: true}) }

// writeAs makes one write that windows must have, whatever its receipt says.
func (w *writers) writeAs(m int, write node.Write) {
	w.With(m, func(n *node.Node, now clock.Time) {
		write.Batches = []*summary.Batch{{Counters: map[string]uint64{"c": 1}}}
		r, err := n.Write(now, &write)
		testtool.Must(w.t, err)
		w.confirmed[r.Epoch]++
	})
}
