package faults

import (
	"slices"
	"testing"
	"time"

	"peerstat/internal/base/clock"
	"peerstat/internal/figures/summary"
	"peerstat/internal/protocol/node"
	"peerstat/internal/protocol/own"
	"peerstat/internal/protocol/roster"
	"peerstat/internal/testtool"
	"peerstat/internal/testtool/known"
	"peerstat/lab/scenario"
	"peerstat/lab/sim"
)

// These are of how the wait for each kind of node ends.

// startForgetting starts a fleet whose nodes age out after some time, or the usual if that is zero.
func startForgetting(t *testing.T, s *scenario.Scenario, ephemeral bool, forgetAfter time.Duration) *writers {
	configure := func(_ int, cfg *node.Config) { cfg.Ephemeral, cfg.ForgetAfter = ephemeral, forgetAfter }
	return &writers{startWith(t, s, sim.Options{Unfed: true, Unchecked: true, Configure: configure}), map[int64]int{}}
}

func startEphemeral(t *testing.T, s *scenario.Scenario, forgetAfter time.Duration) *writers {
	return startForgetting(t, s, true, forgetAfter)
}

// settle runs until every node has been counted, and then to the middle of a minute's third epoch. It returns that minute's end.
func (w *writers) settle() time.Duration {
	w.until(w.midway(8))
	for (w.Base()+w.At(w.Now()))%6 != 2 {
		w.writeFor(w.s.Epoch)
	}
	return w.writeFor(0) + time.Minute
}

// expectWaiting checks that a minute waits for just some machines. A negative number stands for all of the region of its complement.
func (w *writers) expectWaiting(end time.Duration, machines ...int) {
	w.t.Helper()
	r, _ := w.read(end, time.Minute)
	isNamed := func(m int) bool {
		if m < 0 {
			return slices.Contains(r.Window.WaitingFor, roster.Identity{Region: w.s.RegionName(^m)})
		}
		return slices.Contains(r.Window.WaitingFor, roster.Identity{Name: w.s.Nodes[m].Name, Region: w.s.RegionName(m)})
	}
	if r.Final || r.Window.Owed == 0 || len(r.Window.WaitingFor) != len(machines) || slices.ContainsFunc(machines, func(m int) bool { return !isNamed(m) }) {
		w.t.Errorf("the minute is final (%v), is owed %d and waits for %v, as %+v; want the machines %v", r.Final, r.Window.Owed, r.Window.WaitingFor, r.Window.Debts, machines)
	}
}

// expectWrittenOff checks that a window is final without so many nodes, and lacks no more than some writes.
func (w *writers) expectWrittenOff(end, span time.Duration, nodes, lost int) {
	w.t.Helper()
	if r, lacks := w.read(end, span); !r.Final || r.Window.Owed > 0 || r.Window.Debts != nil || r.Window.WrittenOff != nodes || lacks > lost {
		w.t.Errorf("the window of %v is final (%v), is owed %d by %v, lacks %d writes and has %d written off; want %d",
			span, r.Final, r.Window.Owed, r.Window.WaitingFor, lacks, r.Window.WrittenOff, nodes)
	}
}

// inEachSize runs a test in a fleet whose nodes all have all names, and in one where they do not. The second region has the last three nodes.
func inEachSize(t *testing.T, test func(t *testing.T, s *scenario.Scenario, last int)) {
	each(t, map[string]int{"small": 4, "large": 66}, func(t *testing.T, size int) {
		if size > 4 {
			testtool.Long(t)
		}
		test(t, inRegions(t, ordinary, size, 3), size+2)
	})
}

func TestEphemeralNodesThatVanishAreWrittenOffWhenTheyAgeOut(t *testing.T) {
	inEachSize(t, func(t *testing.T, s *scenario.Scenario, last int) {
		w := startEphemeral(t, s, 3*time.Minute)
		end := w.settle()
		w.killOnceCounted(3)
		w.writeFor(time.Minute)
		w.Kill(last)
		w.writeFor(70 * time.Second)
		w.expectWaiting(end, 3)
		later := w.writeFor(6*time.Minute) - 2*time.Minute
		w.expectWrittenOff(end-time.Minute, time.Minute, 0, 0)
		w.expectWrittenOff(end, time.Minute, 1, 0)
		w.expectWrittenOff(end+time.Minute, time.Minute, 2, 1)
		w.expectWrittenOff(later, 8*time.Minute, 2, 1)
		w.expectWrittenOff(later, time.Minute, 0, 0)
	})
}

// Only the live answer has the node's last write, and that is not kept by region.
func TestABreakdownTurnsFinalOnceANodeThatVanishedAfterACloseIsWrittenOff(t *testing.T) {
	known.Bug(t, "A window by region can stay owed after its node is written off", "the breakdown is not final", func(t *testing.T) {
		inEachSize(t, func(t *testing.T, s *scenario.Scenario, last int) {
			w := startEphemeral(t, s, 3*time.Minute)
			end := w.settle()
			w.killOnceCounted(last)
			w.writeFor(8 * time.Minute)
			if r, lacks := w.read(end, time.Minute); !r.Final || r.Window.WrittenOff != 1 || lacks != 0 {
				known.Errorf(t, "the fleet's minute lacks %d writes, and is %+v", lacks, r.Window)
			}
			r, lacks := w.ask(node.Ask{End: end, Window: time.Minute, ByRegion: true, Once: true})
			if lacks != 0 && r.Status != node.Partial {
				known.Errorf(t, "the breakdown lacks %d writes, and is %v", lacks, r.Status)
			}
			if !r.Final {
				t.Errorf("the breakdown is not final: %+v", r.Window)
			}
		})
	})
}

func TestAnEphemeralProcessIsWrittenOffThoughItsNameReturns(t *testing.T) {
	each(t, map[string]struct {
		inPlace bool
		times   int
	}{"elsewhere": {false, 1}, "in place": {true, 1}, "again and again": {false, 3}}, func(t *testing.T, c struct {
		inPlace bool
		times   int
	}) {
		s, pods := inRegions(t, ordinary, 4, 3), []int{6}
		for range c.times {
			pods = append(pods, s.AddSpare(6, 1))
		}
		if c.inPlace {
			pods[1] = 6
		}
		w := startEphemeral(t, s, time.Minute)
		end := w.settle()
		for i := range c.times {
			w.Kill(pods[i])
			w.writeFor(20 * time.Second)
			w.Start(pods[i+1], scenario.EmptyDisk)
			w.writeFor(30 * time.Second)
		}
		later := w.writeFor(5*time.Minute) - 2*time.Minute
		w.expectWrittenOff(end, time.Minute, 1, 1)
		w.expectWrittenOff(later, time.Minute, 0, 0)
		w.expectFinal(later, 7*time.Minute, c.times)
	})
}

func TestALastingNodeThatStopsIsAwaitedUntilItAgesOut(t *testing.T) {
	inEachSize(t, func(t *testing.T, s *scenario.Scenario, _ int) {
		w := startForgetting(t, s, false, 5*time.Minute)
		end := w.settle()
		w.stop(3)
		w.writeFor(4 * time.Minute)
		w.expectWaiting(end, 3)
		w.expectWaiting(end+2*time.Minute, 3)
		later := w.writeFor(5*time.Minute) - 2*time.Minute
		w.expectWrittenOff(end+2*time.Minute, 4*time.Minute, 1, 0)
		w.expectWrittenOff(later, time.Minute, 0, 0)
	})
}

func TestANodeThatLeavesOrStopsAsEphemeralIsNotAwaited(t *testing.T) {
	each(t, map[string]bool{"it leaves": false, "it is ephemeral": true}, func(t *testing.T, ephemeral bool) {
		w := startForgetting(t, inRegions(t, ordinary, 4, 3), ephemeral, 0)
		if w.settle(); ephemeral {
			w.Stop(3)
		} else {
			w.Leave(3)
		}
		w.expectWrittenOff(w.writeFor(4*time.Minute)-2*time.Minute, 3*time.Minute, 0, 0)
	})
}

func TestALastingNodeThatHasAgedOutIsNamedUntilItIsForgotten(t *testing.T) {
	inEachSize(t, func(t *testing.T, s *scenario.Scenario, _ int) {
		w := startForgetting(t, s, false, 30*time.Second)
		end := w.settle()
		w.Kill(3)
		later := w.writeFor(5*time.Minute) - 2*time.Minute
		w.expectWaiting(end, 3)
		w.expectWaiting(later, 3)
		if r := w.readUpToNow(2 * time.Minute); r.Final || r.Window.Owed == 0 {
			t.Errorf("a window with no end is final (%v), and is owed %d", r.Final, r.Window.Owed)
		}
		testtool.Must(t, w.forgetNodes(0, 3))
		w.writeFor(time.Minute)
		w.expectWrittenOff(end-time.Minute, time.Minute, 0, 0)
		w.expectWrittenOff(end, time.Minute, 1, 1)
		w.expectWrittenOff(later, time.Minute, 1, 0)
	})
}

func (w *writers) readUpToNow(span time.Duration) (result node.Result) {
	epoch := w.Base() + w.At(w.Now()) - 2
	w.With(0, func(n *node.Node, now clock.Time) {
		n.Read(now, node.Ask{Epoch: &epoch, Window: span, Once: true}, func(r node.Result, err error) {
			testtool.Must(w.t, err)
			result = r
		})
	})
	w.until(w.Now() + 5*time.Second)
	return result
}

func TestASiteThatStopsIsAwaitedUntilItIsForgotten(t *testing.T) {
	inEachSize(t, func(t *testing.T, s *scenario.Scenario, last int) {
		w, site := startForgetting(t, s, false, time.Minute), span(last-2, last+1)
		end := w.settle()
		w.stop(site...)
		later := w.writeFor(6*time.Minute) - 2*time.Minute
		if len(w.all) > 64 {
			site = []int{^last}
		}
		w.expectWaiting(later, site...)
		testtool.Must(t, w.forget(0, 1, 0))
		after := w.writeFor(4*time.Minute) - 2*time.Minute
		w.expectWrittenOff(end-time.Minute, time.Minute, 0, 0)
		w.expectWrittenOff(later, 5*time.Minute, 3, 0)
		w.expectWrittenOff(after, time.Minute, 0, 0)
	})
}

func TestASiteThatLeavesIsNotAwaited(t *testing.T) {
	inEachSize(t, func(t *testing.T, s *scenario.Scenario, last int) {
		w := startForgetting(t, s, false, 0)
		w.settle()
		for _, m := range span(last-2, last+1) {
			w.Leave(m)
		}
		w.expectWrittenOff(w.writeFor(5*time.Minute)-2*time.Minute, 4*time.Minute, 0, 0)
	})
}

func TestAnEphemeralSiteIsAwaitedUntilAnotherNodeOfItIsCounted(t *testing.T) {
	inEachSize(t, func(t *testing.T, _ *scenario.Scenario, last int) {
		for writtenOff, end := range map[int]func(*writers, int){0: func(w *writers, m int) { w.Stop(m) }, 3: func(w *writers, m int) { w.Kill(m) }} {
			s := inRegions(t, ordinary, last-2, 3)
			spare := s.AddSpare(last, 1)
			s.Nodes[spare].Name = "newcomer"
			w := startEphemeral(t, s, time.Minute)
			w.settle()
			for _, m := range span(last-2, last+1) {
				end(w, m)
			}
			silent := w.writeFor(5*time.Minute) - 2*time.Minute
			if r, _ := w.read(silent, time.Minute); r.Final || r.Window.WaitingFor == nil {
				t.Errorf("a minute is final (%v), and waits for %v", r.Final, r.Window.WaitingFor)
			}
			w.Start(spare, scenario.EmptyDisk)
			w.expectWrittenOff(w.writeFor(5*time.Minute)-2*time.Minute, 9*time.Minute, writtenOff, writtenOff)
		}
	})
}

func TestWritesOfANodeThatMayHaveAgedOutSaySoAndAmendTheirMinute(t *testing.T) {
	t.Parallel()
	const pod = 3
	w := startEphemeral(t, inRegions(t, ordinary, 4, 3), time.Minute)
	end := w.settle()
	heal := w.Cut(scenario.Nodes(pod))
	if w.writeFor(30 * time.Second); !w.isAwaited(pod) || w.shows(pod, node.ProblemNotAwaited) {
		t.Error("it is not awaited just after the cut")
	}
	later := w.writeFor(5*time.Minute) - 2*time.Minute
	if w.isAwaited(pod) || !w.shows(pod, node.ProblemNotAwaited) {
		t.Error("it is awaited long after the cut")
	}
	w.expectWrittenOff(end, time.Minute, 1, 4)
	w.expectWrittenOff(later, time.Minute, 0, 6)
	heal()
	if w.writeFor(2 * time.Minute); !w.isAwaited(pod) || w.shows(pod, node.ProblemNotAwaited) {
		t.Error("it is not awaited after the heal")
	}
	w.expectWrittenOff(later, 4*time.Minute, 0, 0)
	for end, want := range map[time.Duration]int64{end: 0, later: 6} {
		if r, _ := w.read(end, time.Minute); r.Window.Amended != want {
			t.Errorf("a minute has %d amendments; want %d", r.Window.Amended, want)
		}
	}
}

func TestAProcessThatCrashedAndLostItsDiskInPlaceCanBeForgotten(t *testing.T) {
	t.Parallel()
	w := startForgetting(t, inRegions(t, ordinary, 4, 3), false, 0)
	end := w.settle()
	w.Kill(3)
	w.writeFor(20 * time.Second)
	w.Start(3, scenario.EmptyDisk)
	w.writeFor(3 * time.Minute)
	w.expectWaiting(end, 3)
	testtool.Must(t, w.forgetNodes(0, 3))
	later := w.writeFor(time.Minute)
	w.expectWrittenOff(end, time.Minute, 1, 1)
	w.expectWrittenOff(later-2*time.Minute, time.Minute, 0, 0)
}

func TestALaterSuccessorDoesNotWriteAProcessOffAgain(t *testing.T) {
	t.Parallel()
	w := startEphemeral(t, inRegions(t, ordinary, 4, 3), time.Minute)
	end := w.settle()
	w.restart(3, scenario.EmptyDisk)
	w.writeFor(2 * time.Minute)
	w.restart(3, scenario.EmptyDisk)
	w.writeFor(4 * time.Minute)
	w.expectWrittenOff(end, time.Minute, 1, 1)
	w.expectWrittenOff(end+time.Minute, time.Minute, 0, 0)
	w.expectWrittenOff(end+2*time.Minute, time.Minute, 1, 1)
}

func TestNodesThatHaveLeftAreNotAwaitedThoughTheyAreMostOfTheFleetTheyRemember(t *testing.T) {
	t.Parallel()
	w, gone := startForgetting(t, inRegions(t, ordinary, 7), false, 0), span(3, 7)
	w.settle()
	for _, m := range gone {
		w.Leave(m)
	}
	w.writeFor(time.Minute)
	heal := w.Cut(scenario.Nodes(gone...))
	w.startAll(gone, scenario.SameDisk)
	if w.writeFor(time.Minute); w.isAwaited(3) {
		t.Error("it is awaited inside the cut")
	}
	heal()
	if w.writeFor(time.Minute); !w.isAwaited(3) {
		t.Error("it is not awaited after the heal")
	}
}

// isAwaited returns what the receipt of a write to another metric says.
func (w *writers) isAwaited(machine int) (is bool) {
	w.With(machine, func(n *node.Node, now clock.Time) {
		r, err := n.Write(now, &node.Write{Write: own.Write{Batches: []*summary.Batch{{Counters: map[string]uint64{"other": 1}}}}})
		if testtool.Must(w.t, err); !r.Counted {
			w.t.Fatalf("the write is refused: %s", r.Reason)
		}
		is = r.Awaited
	})
	return is
}

// All other nodes crash before they have saved their rosters, so only rows know how one has ended.
func TestANodeThatLeftJustBeforeAllCrashedIsNotWrittenOff(t *testing.T) {
	type end struct {
		ephemeral  bool
		by         func(*sim.World, int)
		writtenOff int
	}
	ends := map[string]end{
		"ephemeral":                   {true, (*sim.World).Leave, 0},
		"lasting":                     {false, (*sim.World).Leave, 0},
		"ephemeral, and only stopped": {true, (*sim.World).Stop, 0},
		"lasting, and only stopped":   {false, (*sim.World).Stop, 1},
	}
	inEachSize(t, func(t *testing.T, fleet *scenario.Scenario, last int) {
		within(t, ends, func(t *testing.T, c end) {
			s := inRegions(t, ordinary, len(fleet.Nodes)-3, 3)
			w := startForgetting(t, s, c.ephemeral, 30*time.Second)
			w.settle()
			w.writeFor(time.Minute)
			others := without(span(0, last+1), 2)
			w.ending(2, func(m int) { c.by(w.World, m) })
			w.writeFor(w.s.Epoch)
			for _, m := range others {
				w.Kill(m)
			}
			w.until(w.Now() + 2*time.Minute)
			w.startAll(others, scenario.SameDisk)
			w.expectWrittenOff(w.writeFor(5*time.Minute)-2*time.Minute, 7*time.Minute, c.writtenOff, 0)
		})
	})
}
