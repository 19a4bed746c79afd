package faults

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"peerstat/internal/base/clock"
	"peerstat/internal/protocol/node"
	"peerstat/internal/protocol/roster"
	"peerstat/internal/testtool"
	"peerstat/lab/scenario"
	"peerstat/lab/sim"
)

// reused is the node whose name other machines take.
const reused = 3

// startReused returns writers that have run for a minute, and two idle machines with the name of one.
func startReused(t *testing.T) (w *writers, second, third int) { return startCopying(t, false) }

func startCopying(t *testing.T, byBlocks bool) (w *writers, second, third int) {
	s := inRegions(t, ordinary, 4, 3)
	second, third = s.AddSpare(reused, s.Nodes[reused].Region), s.AddSpare(reused, s.Nodes[reused].Region)
	w = &writers{startWith(t, s, sim.Options{Unfed: true, Unchecked: true, BlockCopies: byBlocks}), map[int64]int{}}
	w.until(w.midway(5))
	w.writeFor(time.Minute)
	return w, second, third
}

// writeWatching writes for some time, and reads the last whole minutes in each epoch, with an end and without. None may pass for whole.
func (w *writers) writeWatching(span time.Duration) (end time.Duration) {
	w.t.Helper()
	for range span / w.s.Epoch {
		end = w.writeFor(w.s.Epoch)
		w.until(max(w.Now(), end-time.Duration(w.Base())*w.s.Epoch+time.Second))
		for _, ask := range [][2]time.Duration{{end, time.Minute}, {end - time.Minute, time.Minute}, {0, 2 * time.Minute}} {
			if r, lacks := w.read(ask[0], ask[1]); lacks > 0 && (r.Final || ask[0] > 0 && r.Window.Owed == 0 && r.Window.Counted == r.Window.Expected) {
				w.t.Fatalf("at %v the window of %v that ends at %v lacks %d writes, and owes %d (final: %v)", w.Now(), ask[1], ask[0], lacks, r.Window.Owed, r.Final)
			}
		}
	}
	return end
}

// expectOwed checks that a minute lacks the writes of some cut-off processes, and owes as many node-epochs.
func (w *writers) expectOwed(end time.Duration, processes int) {
	w.t.Helper()
	if r, lacks := w.read(end, time.Minute); r.Final || lacks <= 6*(processes-1) || r.Window.Owed != int64(6*processes) {
		w.t.Errorf("the minute lacks %d writes, and owes %d (final: %v)", lacks, r.Window.Owed, r.Final)
	}
}

func TestACutOffProcessIsOwedWhateverItsNamesakeDoes(t *testing.T) {
	testtool.Long(t)
	then := map[string]func(w *writers, second, third int){
		"runs":   func(*writers, int, int) {},
		"stops":  func(w *writers, second, _ int) { w.Stop(second) },
		"leaves": func(w *writers, second, _ int) { w.Leave(second) },
		"crashes and is back": func(w *writers, second, _ int) {
			w.Kill(second)
			w.Start(second, scenario.SameDisk)
		},
		"hands over to a third": func(w *writers, second, third int) {
			w.Stop(second)
			w.writeFor(10 * time.Second)
			w.Start(third, scenario.EmptyDisk)
		},
	}
	each(t, then, func(t *testing.T, then func(w *writers, second, third int)) {
		for _, disk := range []scenario.Disk{scenario.SameDisk, scenario.OldDisk, scenario.EmptyDisk} {
			w, second, third := startReused(t)
			heal := w.Cut(scenario.Nodes(reused))
			w.Do(scenario.Event{Action: scenario.Start, Node: second, Disk: disk, DiskOf: reused})
			w.writeWatching(90 * time.Second)
			then(w, second, third)
			end := w.writeWatching(4*time.Minute) - 2*time.Minute
			w.expectOwed(end, 1)
			heal()
			w.writeWatching(time.Minute)
			w.expectFinal(w.writeFor(3*time.Minute)-2*time.Minute, 8*time.Minute, 0)
		}
	})
}

// The replicas of the first one's rows are cut off with it, so only the roster knows of it.
func TestAProcessIsOwedThoughItsWholeRegionIsCutOffAndReplaced(t *testing.T) {
	testtool.Long(t)
	each(t, map[string]int{"small": 6, "large": 70}, func(t *testing.T, others int) {
		s := inRegions(t, ordinary, others, 3)
		site, spares := span(others, others+3), []int(nil)
		for _, m := range site {
			spares = append(spares, s.AddSpare(m, s.Nodes[m].Region))
		}
		w := &writers{startWith(t, s, sim.Options{Unfed: true, Unchecked: true}), map[int64]int{}}
		w.until(w.midway(5))
		w.writeFor(time.Minute)
		heal := w.Cut(scenario.Nodes(site...))
		w.writeFor(time.Minute)
		for _, m := range spares {
			w.Start(m, scenario.EmptyDisk)
		}
		w.expectOwed(w.writeWatching(4*time.Minute)-2*time.Minute, 3)
		heal()
		w.expectFinal(w.writeWatching(4*time.Minute)-2*time.Minute, 8*time.Minute, 0)
	})
}

func TestEachOfTwoCutOffProcessesOfANameIsOwed(t *testing.T) {
	t.Parallel()
	w, second, third := startReused(t)
	healFirst := w.Cut(scenario.Nodes(reused))
	w.Start(second, scenario.EmptyDisk)
	w.writeFor(time.Minute)
	healSecond := w.Cut(scenario.Nodes(second))
	w.Start(third, scenario.EmptyDisk)
	end := w.writeWatching(4*time.Minute) - 2*time.Minute
	w.expectOwed(end, 2)
	healFirst()
	w.writeWatching(2 * time.Minute)
	w.expectOwed(end, 1)
	healSecond()
	w.writeFor(2 * time.Minute)
	w.expectFinal(end, 4*time.Minute, 0)
}

func TestEitherOfTwoClonesIsOwedOnceItIsCutOff(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	for _, cutsOlder := range []bool{true, false} {
		w, cut, _ := startReused(t)
		w.Start(cut, scenario.EmptyDisk)
		w.expectFinal(w.writeFor(4*time.Minute)-2*time.Minute, 3*time.Minute, 0)
		if cutsOlder {
			cut = reused
		}
		heal := w.Cut(scenario.Nodes(cut))
		w.expectOwed(w.writeWatching(4*time.Minute)-2*time.Minute, 1)
		heal()
		w.writeFor(time.Minute)
		w.Stop(cut)
		w.expectFinal(w.writeFor(4*time.Minute)-2*time.Minute, 8*time.Minute, 0)
	}
}

// The two never meet.
func TestAProcessThatReturnsAwaitsTheOneThatTookItsName(t *testing.T) {
	t.Parallel()
	w, second, _ := startReused(t)
	heal := w.Cut(scenario.Nodes(reused))
	w.Start(second, scenario.EmptyDisk)
	w.writeFor(2 * time.Minute)
	w.Cut(scenario.Nodes(second))
	heal()
	w.expectOwed(w.writeWatching(4*time.Minute)-2*time.Minute, 1)
}

func TestAPredecessorThatIsSeenToHaveEndedIsNotAwaited(t *testing.T) {
	testtool.Long(t)
	ends := map[string]func(w *writers, second int){
		"it stopped": func(w *writers, second int) {
			w.Stop(reused)
			w.writeFor(10 * time.Second)
			w.Start(second, scenario.EmptyDisk)
		},
		"it stopped after its successor had started": func(w *writers, second int) {
			w.Start(second, scenario.EmptyDisk)
			w.writeFor(10 * time.Second)
			w.Stop(reused)
		},
		"it was forgotten": func(w *writers, second int) {
			w.Kill(reused)
			w.writeFor(time.Minute)
			testtool.Must(w.t, w.forgetNodes(0, reused))
			w.writeFor(10 * time.Second)
			w.Start(second, scenario.EmptyDisk)
		},
		"its socket was taken": func(w *writers, _ int) {
			w.Kill(reused)
			w.Start(reused, scenario.EmptyDisk)
		},
		"its disk was back after a power cut": func(w *writers, second int) {
			w.Do(scenario.Event{Action: scenario.Kill, Node: reused, PowerCut: true})
			w.Start(reused, scenario.SameDisk)
			w.writeFor(30 * time.Second)
			w.Stop(reused)
			w.Start(second, scenario.EmptyDisk)
		},
	}
	each(t, ends, func(t *testing.T, end func(w *writers, second int)) {
		w, second, _ := startReused(t)
		end(w, second)
		w.expectFinal(w.writeFor(4*time.Minute)-time.Minute, time.Minute, 0)
	})
}

// The fleet cannot tell this crash from a cut.
func TestACrashedProcessWhoseNameIsReusedElsewhereIsOwedUntilItIsForgotten(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	for _, wait := range []time.Duration{4 * time.Minute, 25 * time.Minute} {
		w, second, _ := startReused(t)
		w.Kill(reused)
		w.Start(second, scenario.EmptyDisk)
		end, owed := w.writeFor(wait)-2*time.Minute, int64(6)
		if wait > 20*time.Minute {
			owed = 1
		}
		if r, _ := w.read(end, time.Minute); r.Final || r.Window.Owed != owed || len(r.Window.WaitingFor) != 1 {
			t.Errorf("after %v a minute owes %d (final: %v)", wait, r.Window.Owed, r.Final)
		}
		w.With(second, func(n *node.Node, now clock.Time) {
			if says := slices.ContainsFunc(n.Status(now).Problems, func(p node.Problem) bool { return p.Code == node.ProblemReused }); says != (owed > 1) {
				t.Errorf("after %v the successor's problems are %v", wait, n.Status(now).Problems)
			}
		})
		testtool.Must(t, w.forgetNodes(0, reused))
		w.expectFinal(w.writeFor(3*time.Minute)-time.Minute, wait+3*time.Minute, 1)
		if err := w.forgetNodes(0, reused); err == nil {
			t.Error("a node that is up, and owes nothing, was forgotten")
		}
	}
}

func TestASnapshotOfAVolumeIsFoundToBeBehind(t *testing.T) {
	t.Parallel()
	w, second, _ := startCopying(t, true)
	w.Cut(scenario.Nodes(reused))
	w.Do(scenario.Event{Action: scenario.Start, Node: second, Disk: scenario.OldDisk, DiskOf: reused})
	w.expectOwed(w.writeWatching(4*time.Minute)-2*time.Minute, 1)
}

// This is a limit that no design can lift: the majority and the successor get the same input in both histories.
func TestAnExactCopyOfADiskPassesForItsReturn(t *testing.T) {
	t.Parallel()
	for _, isCutOff := range []bool{false, true} {
		w, second, _ := startCopying(t, true)
		heal := w.Cut(scenario.Nodes(reused))
		if !isCutOff {
			w.Kill(reused)
		}
		w.Do(scenario.Event{Action: scenario.Start, Node: second, Disk: scenario.SameDisk, DiskOf: reused})
		end := w.writeFor(5*time.Minute) - 2*time.Minute
		if r, lacks := w.read(end, time.Minute); !r.Final || (lacks > 0) != isCutOff {
			t.Errorf("the minute lacks %d writes (cut off: %v, final: %v)", lacks, isCutOff, r.Final)
		}
		heal()
		w.writeFor(2 * time.Minute)
		w.expectFinal(end, 4*time.Minute, 0)
	}
}

// Inside the cut the first process has added up its history shard alone. That sum reaches the history before it has the other's rows.
func TestNoMinuteIsFinalWithoutTheSuccessorWhileACutHeals(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	for second := range 10 {
		w, successor, _ := startReused(t)
		heal := w.Cut(scenario.Nodes(reused))
		w.writeFor(time.Duration(second%6) * w.s.Epoch)
		w.Start(successor, scenario.EmptyDisk)
		first := w.writeFor(time.Minute)
		w.Stop(successor)
		w.writeFor(3 * time.Minute)
		w.until(w.Now() + time.Duration(second)*time.Second)
		heal()
		for range 40 {
			for _, end := range []time.Duration{first, first + time.Minute} {
				if r, lacks := w.read(end, time.Minute); lacks > 0 && r.Final {
					t.Fatalf("at %v a minute lacks %d writes, and is final", w.Now(), lacks)
				}
			}
			w.until(w.Now() + time.Second)
		}
	}
}

// The name passes between two machines at random, and the first process is cut off all the while, alone or with its rows' replicas.
func TestACutOffProcessIsOwedThroughAnyChainOfSuccessors(t *testing.T) {
	testtool.Long(t)
	chains := map[string]uint64{}
	for chain := range uint64(24) {
		chains[fmt.Sprint(chain)] = chain
	}
	each(t, chains, func(t *testing.T, chain uint64) {
		random, s := rand.New(rand.NewPCG(chain, *seed)), inRegions(t, ordinary, 3, 3, 4)
		spares := []int{s.AddSpare(reused, s.Nodes[reused].Region), s.AddSpare(reused, s.Nodes[reused].Region)}
		w := startMidMinute(t, s)
		heal := w.Cut(scenario.Nodes(span(reused, reused+1+2*int(chain%2))...))
		first := w.writeFor(w.s.Epoch)
		wait := func() {
			w.until(w.Now() + time.Duration(random.IntN(3000))*ms)
			for range []int{0, 1, 3, 9, 27}[random.IntN(5)] {
				for end := w.writeFor(w.s.Epoch) - time.Minute; end > first; end -= time.Minute {
					if r, lacks := w.read(end, time.Minute); lacks > 0 && (r.Final || r.Window.Owed == 0 && end-first < roster.DefaultForgetAfter) {
						t.Fatalf("at %v the minute from epoch %d lacks %d writes, and owes %d (final: %v)", w.Now(), r.Window.FirstEpoch-w.Base(), lacks, r.Window.Owed, r.Final)
					}
				}
			}
		}
		for range 4 {
			m, disk := spares[random.IntN(2)], []scenario.Disk{scenario.SameDisk, scenario.EmptyDisk, scenario.EmptyDisk}[random.IntN(3)]
			for _, action := range []scenario.Action{scenario.Start, []scenario.Action{scenario.Stop, scenario.Stop, scenario.Kill, scenario.Leave}[random.IntN(4)]} {
				t.Log(w.Now(), action, m, disk)
				w.Do(scenario.Event{Action: action, Node: m, Disk: disk, DiskOf: m})
				for action != scenario.Start && w.Running(m) {
					w.until(w.Now() + 100*ms)
				}
				wait()
			}
		}
		heal()
		end := w.writeFor(3*time.Minute) - time.Minute
		if _, lacks := w.read(end, end-first); lacks > 4 {
			t.Errorf("%d writes are lost", lacks)
		}
	})
}

// By then no minute owes the first process, and its older rows reach the history before its newest are due there.
func TestNoMinuteIsFinalWithoutAProcessThatReturnsAfterItHasAgedOut(t *testing.T) {
	testtool.Long(t)
	each(t, map[string]bool{"its name is free": false, "its name is taken": true}, func(t *testing.T, isTaken bool) {
		for second := 0; second < 60; second += 13 {
			w, successor, _ := startReused(t)
			heal := w.Cut(scenario.Nodes(reused))
			if isTaken {
				w.Start(successor, scenario.EmptyDisk)
			}
			w.writeFor(25*time.Minute + time.Duration(second)*time.Second)
			w.until(w.Now() + time.Duration(second%10)*time.Second)
			heal()
			for range 90 {
				last := (time.Duration(w.Base())*w.s.Epoch + w.Now()).Truncate(time.Minute)
				w.until(w.Now() + time.Second)
				for _, end := range []time.Duration{last, last - time.Minute, last - 2*time.Minute} {
					if r, lacks := w.read(end, time.Minute); lacks > 0 && r.Final {
						t.Fatalf("at %v a minute lacks %d writes, and is final", w.Now(), lacks)
					}
				}
			}
			w.expectFinal(w.writeFor(30*time.Second)-2*time.Minute, 25*time.Minute, 0)
		}
	})
}

// With loss, the rows that pay for the epochs in which it aged out may overtake any others.
func TestNoMinuteIsFinalWhileTheRowsOfAgedOutNodesArriveOutOfOrder(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	untilOneFails(9, func(t *testing.T, draw uint64) {
		s := inRegions(t, scenario.Options{Day: scenario.Lossy, Seed: draw}, 4, 3, 3)
		successor := s.AddSpare(reused, 0)
		w := startMidMinute(t, s)
		heal := w.Cut(scenario.Nodes([][]int{{reused}, {reused}, {reused, 4, 9}}[draw%3]...))
		if draw%3 == 1 {
			w.Start(successor, scenario.EmptyDisk)
		}
		last := w.writeFor(28*time.Minute + time.Duration(7*draw)*time.Second)
		heal()
		for healed := w.Now(); w.Now() < healed+3*time.Minute; w.until(w.Now() + time.Second) {
			for end := last; end > last-8*time.Minute; end -= time.Minute {
				if r, lacks := w.read(end, time.Minute); lacks > 0 && r.Final {
					t.Fatalf("%v after heal %d a minute lacks %d writes, and is final", w.Now()-healed, draw, lacks)
				}
			}
		}
		w.expectFinal(last, 28*time.Minute, 0)
	})(t)
}

// A process that starts soon after a close sits that epoch out, and is seen in it.
func TestARestartedProcessDoesNotTakeItselfForANamesake(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	for _, after := range []time.Duration{ms, 100 * ms, time.Second, 3 * time.Second, 5 * time.Second} {
		w, _, _ := startReused(t)
		w.stop(reused)
		w.writeFor(40 * time.Second)
		w.until(w.Close(w.At(w.Now())) + after)
		w.Start(reused, scenario.SameDisk)
		w.expectFinal(w.writeFor(4*time.Minute)-2*time.Minute, 3*time.Minute, 0)
	}
}

// The successor ends before it can have learnt of the first process, so its log says nothing of that.
func TestACutOffProcessIsOwedThoughItsSuccessorFirstRanForAMoment(t *testing.T) {
	testtool.Long(t)
	lives := map[string]time.Duration{}
	for life := 20 * ms; life < 400*ms; life += 40 * ms {
		lives[life.String()] = life
	}
	each(t, lives, func(t *testing.T, life time.Duration) {
		for _, isCutOff := range []bool{true, false} {
			s := inRegions(t, ordinary, 3, 3, 4)
			second := s.AddSpare(reused, s.Nodes[reused].Region)
			w := startMidMinute(t, s)
			if isCutOff {
				w.Cut(scenario.Nodes(reused))
			} else {
				w.stop(reused)
			}
			w.writeFor(w.s.Epoch)
			w.Start(second, scenario.EmptyDisk)
			w.until(w.Now() + life)
			w.Stop(second)
			w.writeWatching(3 * time.Minute)
			w.Start(second, scenario.SameDisk)
			if last := w.writeWatching(3*time.Minute) - time.Minute; !isCutOff {
				w.expectFinal(last, time.Minute, 0)
			}
		}
	})
}

// No successor can tell whether its predecessor has ended, if that one's replicas have lost their rows too.
func TestProcessesWhoseRowsWereAllLostAreNamedOrWrittenOff(t *testing.T) {
	each(t, map[string]bool{"lasting": false, "ephemeral": true}, func(t *testing.T, ephemeral bool) {
		w, lost := startForgetting(t, inRegions(t, ordinary, 3, 3, 3), ephemeral, time.Minute), span(1, 9)
		w.settle()
		for _, m := range lost {
			w.Kill(m)
		}
		w.until(w.Now() + 5*time.Second)
		for _, m := range lost {
			w.Start(m, scenario.EmptyDisk)
		}
		end := w.writeFor(5*time.Minute) - 2*time.Minute
		if r, _ := w.read(end, time.Minute); !ephemeral {
			if r.Final || len(r.Window.WaitingFor) == 0 {
				t.Fatalf("a later minute is final (%v), and waits for %v", r.Final, r.Window.WaitingFor)
			}
			for m, n := range w.s.Nodes {
				if slices.Contains(r.Window.WaitingFor, roster.Identity{Name: n.Name, Region: w.s.RegionName(m)}) {
					testtool.Must(t, w.forgetNodes(0, m))
				}
			}
			w.writeFor(time.Minute)
		}
		w.expectFinal(end, time.Minute, 0)
	})
}
