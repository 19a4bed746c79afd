package faults

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"peerstat/internal/protocol/node"
	"peerstat/internal/testtool"
	"peerstat/lab/scenario"
	"peerstat/lab/sim"
)

// short is a fleet of which four nodes of one region are silent. Four spares in it have new names.
type short struct {
	*fleet
	silent, rest, spares []int
}

func startShort(t *testing.T, silence func(f *fleet, silent []int), sizes ...int) *short {
	s := inRegions(t, lossy, sizes...)
	f := &short{silent: span(8, 12)}
	f.rest = without(span(0, len(s.Nodes)), f.silent...)
	for i := range 4 {
		f.spares = append(f.spares, s.AddSpare(8, s.Nodes[8].Region))
		s.Nodes[f.spares[i]].Name = fmt.Sprint("new-", i)
	}
	f.fleet = startWith(t, s, sim.Options{Unfed: true})
	f.until(f.midway(4))
	silence(f.fleet, f.silent)
	f.pass(3)
	return f
}

func (f *short) pass(epochs int64) { f.until(f.midway(f.At(f.Now()) + epochs)) }

func (f *short) startAll(machines []int, disk scenario.Disk) {
	for _, m := range machines {
		f.Start(m, disk)
	}
}

func cutOff(f *fleet, silent []int) { f.Cut(scenario.Nodes(silent...)) }

func crash(f *fleet, silent []int) {
	for _, m := range silent {
		f.Kill(m)
	}
}

// blip crashes the nodes while all the others are paused for two epochs.
func blip(f *fleet, silent []int) {
	for _, m := range f.all {
		f.Pause(m)
	}
	crash(f, silent)
	f.until(f.Now() + 2*f.Length)
	for _, m := range without(f.all, silent...) {
		f.Resume(m)
	}
}

// afterRestarts cuts the nodes off in the epoch after others have stopped, which are back after some epochs.
func afterRestarts(epochs int64, leave bool) func(*fleet, []int) {
	return func(f *fleet, silent []int) {
		others, first := span(4, 7), f.At(f.Now())
		for _, m := range others {
			if leave {
				f.Leave(m)
			}
		}
		f.stop(others...)
		for epoch := first; epoch <= first+2; epoch++ {
			f.until(max(f.midway(epoch), f.Now()))
			for _, m := range others {
				if epoch == first+epochs {
					f.Start(m, scenario.SameDisk)
				}
			}
			if epoch == first+1 {
				cutOff(f, silent)
			}
		}
	}
}

func TestNewcomersDoNotTakeThePlacesOfSilentNodes(t *testing.T) {
	testtool.Long(t)
	old := span(4, 8)
	changes := map[string]func(f *short) (running []int){
		"start a new one, then leave": func(f *short) []int {
			for i, m := range old {
				f.Start(f.spares[i], scenario.EmptyDisk)
				f.pass(2)
				f.Leave(m)
			}
			return append(without(f.rest, old...), f.spares...)
		},
		"blue and green": func(f *short) []int {
			f.startAll(f.spares, scenario.EmptyDisk)
			f.pass(12)
			f.stop(old...)
			return append(without(f.rest, old...), f.spares...)
		},
		"stop, then start a new one": func(f *short) []int {
			for i, m := range old {
				f.stop(m)
				f.pass(1)
				f.Start(f.spares[i], scenario.EmptyDisk)
			}
			return append(without(f.rest, old...), f.spares...)
		},
		"stop, and start a new one at once": func(f *short) []int {
			for i, m := range old {
				f.stop(m)
				f.Start(f.spares[i], scenario.EmptyDisk)
				f.pass(int64(1 + i%2))
			}
			return append(without(f.rest, old...), f.spares...)
		},
		"restart at once": func(f *short) []int {
			for _, m := range old {
				f.stop(m)
				f.Start(m, scenario.SameDisk)
				f.pass(1)
			}
			return f.rest
		},
		"leave, then return": func(f *short) []int {
			for _, m := range old {
				f.Leave(m)
				f.pass(3)
				f.Start(m, scenario.SameDisk)
				f.pass(2)
			}
			return f.rest
		},
		"slow reboots together": func(f *short) []int {
			f.stop(old...)
			f.pass(8)
			f.startAll(old, scenario.SameDisk)
			return f.rest
		},
		"slow reboots": func(f *short) []int {
			for _, m := range old {
				f.stop(m)
				f.pass(8)
				f.Start(m, scenario.SameDisk)
				f.pass(2)
			}
			return f.rest
		},
	}
	each(t, changes, func(t *testing.T, change func(*short) []int) {
		within(t, map[string][]int{"one region": {12}, "three": {12, 6, 4}}, func(t *testing.T, sizes []int) {
			within(t, map[string]func(*fleet, []int){
				"cut off": cutOff, "crashed": crash, "lost in a blip": blip,
				"cut off after leaves and restarts": afterRestarts(0, true),
				"cut off after quick restarts":      afterRestarts(0, false), "cut off after slow restarts": afterRestarts(2, false),
			}, func(t *testing.T, silence func(*fleet, []int)) {
				f := startShort(t, silence, sizes...)
				running := change(f)
				f.want(f.At(f.Now())+9, running, len(running), len(running)+len(f.silent))
			})
		})
	})
}

func TestASideWithNoMajorityKeepsThePlacesOfTheOther(t *testing.T) {
	t.Parallel()
	var heal func()
	f := startShort(t, func(f *fleet, _ []int) { heal = f.Cut(scenario.Nodes(span(6, 12)...)) }, 12)
	f.startAll(f.spares, scenario.EmptyDisk)
	f.pass(3)
	for _, m := range span(2, 6) {
		f.Leave(m)
	}
	running := append(span(0, 2), f.spares...)
	f.want(f.At(f.Now())+9, running, 6, 12)
	heal()
	f.wantWhole(f.At(f.Now())+9, append(running, span(6, 12)...))
}

func TestNodesThatWereCutOffExpectNoneThatWereReplacedMeanwhile(t *testing.T) {
	t.Parallel()
	var heal func()
	f := startShort(t, func(f *fleet, silent []int) { heal = f.Cut(scenario.Nodes(silent...)) }, 12, 6)
	old := span(4, 8)
	f.stop(old...)
	f.pass(1)
	f.startAll(f.spares, scenario.EmptyDisk)
	f.pass(3)
	heal()
	f.wantWhole(f.At(f.Now())+9, slices.Concat(without(f.rest, old...), f.silent, f.spares))
}

func TestANodeThatWasAwayKeepsNoPlacesThatTheFleetHasGivenUp(t *testing.T) {
	testtool.Long(t)
	const away = 11
	mates := span(8, away)
	each(t, map[string]func(f *fleet) (back func()){
		"cut off": func(f *fleet) func() { return f.Cut(scenario.Nodes(away)) },
		"paused":  func(f *fleet) func() { f.Pause(away); return func() { f.Resume(away) } },
	}, func(t *testing.T, leave func(*fleet) func()) {
		within(t, map[string]bool{"its mates are forgotten": true, "its mates stop": false}, func(t *testing.T, forgotten bool) {
			f := startShort(t, func(*fleet, []int) {}, 8, 4)
			if forgotten {
				crash(f.fleet, mates)
				f.pass(3)
			}
			back := leave(f.fleet)
			f.pass(2)
			if !forgotten {
				f.stop(mates...)
			} else if err := f.forget(0, 1, 1); err != nil {
				t.Fatal(err)
			}
			f.pass(1)
			f.startAll(f.spares[:3], scenario.EmptyDisk)
			f.pass(3)
			back()
			f.wantWhole(f.At(f.Now())+9, slices.Concat(f.rest, []int{away}, f.spares[:3]))
		})
	})
}

func TestAPauseDuringAReplacementAddsNoNode(t *testing.T) {
	t.Parallel()
	f, old, paused := startShort(t, func(*fleet, []int) {}, 12), span(4, 7), span(8, 10)
	f.stop(old...)
	f.pass(1)
	f.startAll(f.spares[:3], scenario.EmptyDisk)
	for _, m := range paused {
		f.Pause(m)
	}
	f.pass(1)
	for _, m := range paused {
		f.Resume(m)
	}
	f.wantWhole(f.At(f.Now())+9, slices.Concat(without(f.rest, old...), f.silent, f.spares[:3]))
}

func TestACrashBesideALeaveCancelsNoStop(t *testing.T) {
	t.Parallel()
	const leaves, stops, crashes = 9, 10, 11
	f := unfed(t, 12)
	f.until(f.midway(4))
	f.Leave(leaves)
	f.stop(stops)
	f.until(f.midway(6))
	f.restart(crashes, scenario.EmptyDisk)
	f.wantWhole(14, without(f.all, leaves, stops))
}

func TestAFleetThatKeepsReplacingCrashedNodesKeepsItsMajority(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	names := 0
	f := startWith(t, inRegions(t, lossy, 12), sim.Options{Unfed: true, Configure: func(_ int, cfg *node.Config) {
		names++
		cfg.Name = fmt.Sprint("pod-", names)
	}})
	for epoch := int64(4); epoch < 34; epoch++ {
		f.until(f.midway(epoch))
		f.restart(8+int(epoch%4), scenario.EmptyDisk)
	}
	f.want(37, f.all, 12, 42)
	f.wantWhole(f.At(f.Now()+41*time.Minute), f.all)
}

func TestARestartThatFailsOnceAddsNoNode(t *testing.T) {
	t.Parallel()
	f, some := unfed(t, 12), span(4, 7)
	f.until(f.midway(4))
	f.stop(some...)
	for epoch := int64(5); epoch <= 8; epoch += 3 {
		f.until(f.midway(epoch))
		for _, m := range some {
			f.Start(m, scenario.SameDisk)
		}
		if epoch == 5 {
			f.until(f.midway(6))
			crash(f, some)
		}
	}
	f.wantWhole(18, f.all)
}

func TestSilentNodesThatReturnOrAreForgottenKeepNoPlaces(t *testing.T) {
	testtool.Long(t)
	each(t, disks, func(t *testing.T, disk scenario.Disk) {
		f := startShort(t, crash, 12, 6)
		f.Start(f.spares[0], scenario.EmptyDisk)
		f.pass(30)
		f.startAll(f.silent[:2], disk)
		running := slices.Concat(f.rest, f.spares[:1], f.silent[:2])
		f.want(f.At(f.Now())+2, running, 17, 19)
		if err := f.forget(12, 0, 11); err != nil {
			t.Fatal(err)
		}
		f.Start(f.spares[1], scenario.EmptyDisk)
		f.wantWhole(f.At(f.Now())+3, append(running, f.spares[1]))
	})
}

func TestNewcomersKeepPlacesWhileMostOfTheFleetIsSilent(t *testing.T) {
	t.Parallel()
	f := startShort(t, func(f *fleet, _ []int) { crash(f, span(4, 12)) }, 12)
	for i, m := range span(1, 4) {
		f.Start(f.spares[i], scenario.EmptyDisk)
		f.pass(2)
		f.want(f.At(f.Now())-1, []int{0}, 5, 13)
		f.Leave(m)
	}
	f.pass(3)
	f.startAll(span(4, 9), scenario.SameDisk)
	f.want(f.At(f.Now())+3, []int{0}, 9, 12)
}

func TestNewcomersGiveNoMajorityToASideThatHadNone(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	f := startShort(t, func(f *fleet, _ []int) { f.Cut(scenario.Nodes(span(4, 12)...)) }, 12)
	f.startAll(f.spares[:3], scenario.EmptyDisk)
	f.want(f.At(f.Now()+41*time.Minute), append(span(0, 4), f.spares[:3]...), 7, 15)
}

func TestANodeThatLeftBesideSilentOnesComesBackAsANewcomer(t *testing.T) {
	t.Parallel()
	const leaver = 5
	f := startShort(t, func(f *fleet, silent []int) {
		f.Leave(leaver)
		f.until(f.midway(f.At(f.Now()) + 1))
		cutOff(f, silent)
	}, 12)
	f.Start(leaver, scenario.SameDisk)
	f.want(f.At(f.Now())+3, f.rest, 8, 12)
}

// neverConverged runs up to an epoch's deadline, and demands of each final answer that it is partial and the same on all the machines.
func (f *fleet) neverConverged(last int64, machines []int) {
	f.t.Helper()
	first := f.At(f.Now())
	for epoch := first; epoch <= last; epoch++ {
		if a := f.final(epoch, machines); a.Status != node.Partial {
			f.t.Fatalf("epoch %d is %v, with %d of %d", epoch, a.Status, a.Total.Counted, a.Expected)
		}
	}
}

func TestTheEpochThatFirstCountsNewcomersExpectsTheSilentNodesToo(t *testing.T) {
	testtool.Long(t)
	each(t, map[string]int64{"they vanish before": -1, "as the newcomers sit out": 0, "as the newcomers are counted": 1}, func(t *testing.T, cutAfter int64) {
		f := startShort(t, func(*fleet, []int) {}, 12, 6)
		begin := f.At(f.Now())
		for epoch := begin; epoch <= begin+2; epoch++ {
			f.until(f.midway(epoch))
			if epoch == begin+1 {
				f.startAll(f.spares, scenario.EmptyDisk)
			}
			if epoch == begin+1+cutAfter {
				cutOff(f.fleet, f.silent)
			}
		}
		f.neverConverged(begin+4, slices.Concat(f.rest, f.spares))
	})
}

func TestANodeThatCrashedBesideAStopComesBackToItsPlace(t *testing.T) {
	testtool.Long(t)
	each(t, disks, func(t *testing.T, disk scenario.Disk) {
		const stops, crashes = 10, 11
		f := unfed(t, 12)
		f.until(f.midway(4))
		f.stop(stops)
		f.until(f.Close(4) + time.Second)
		f.Kill(crashes)
		f.until(f.midway(30))
		f.Start(crashes, disk)
		for epoch := int64(31); epoch <= 33; epoch++ {
			f.wantWhole(epoch, without(f.all, stops))
		}
	})
}

// The region's own total has the leave. The cut heals after the last call, so its nodes end on the others' total, which has not.
func TestALeaveThatOnlyACutOffSideCountedLeavesNoPlace(t *testing.T) {
	t.Parallel()
	const leaver = 29
	f := unfed(t, 22, 8)
	f.until(f.midway(4))
	heal := f.Cut(scenario.Regions(1))
	f.Leave(leaver)
	f.until(f.Close(4) + 3*time.Second)
	f.Kill(leaver)
	f.until(f.Close(4) + 7*time.Second)
	heal()
	for epoch := int64(6); epoch <= 8; epoch++ {
		f.wantWhole(epoch, without(f.all, leaver))
	}
}

func TestNodesThatLeftInSuccessiveEpochsComeBackAsNewcomers(t *testing.T) {
	t.Parallel()
	f, first, crashed := unfed(t, 12), span(7, 9), span(10, 12)
	f.until(f.midway(4))
	for _, m := range first {
		f.Leave(m)
	}
	f.until(f.midway(5))
	f.Leave(9)
	crash(f, crashed)
	f.until(f.midway(8))
	for _, m := range first {
		f.Start(m, scenario.SameDisk)
	}
	f.want(10, span(0, 9), 9, 11)
}

// They report no start, so they cancel neither of the stops.
func TestForgottenNodesThatReturnBesidePendingStopsTakeNoPlaces(t *testing.T) {
	t.Parallel()
	f, forgotten, stopped, crashed := unfed(t, 12), span(6, 8), span(8, 10), span(10, 12)
	f.until(f.midway(4))
	crash(f, forgotten)
	f.until(f.midway(6))
	testtool.Must(t, f.forget(0, 0, 10))
	f.until(f.midway(7))
	crash(f, crashed)
	f.until(f.midway(9))
	f.stop(stopped...)
	f.until(f.midway(11))
	for _, m := range forgotten {
		f.Start(m, scenario.SameDisk)
	}
	f.want(18, span(0, 8), 8, 10)
}

// A goodbye goes to sixteen neighbours, so no node hears them all.
func TestManyNodesThatLeftALargeRegionComeBackAsNewcomers(t *testing.T) {
	t.Parallel()
	f, leavers, crashed := unfed(t, 60), span(50, 58), span(58, 60)
	f.until(f.midway(4))
	for _, m := range leavers {
		f.Leave(m)
	}
	f.until(f.midway(5))
	crash(f, crashed)
	f.until(f.midway(7))
	for _, m := range leavers {
		f.Start(m, scenario.EmptyDisk)
	}
	f.want(9, span(0, 58), 58, 60)
}
