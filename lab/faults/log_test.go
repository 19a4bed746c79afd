package faults

import (
	"fmt"
	"testing"
	"time"

	"peerstat/internal/base/clock"
	"peerstat/internal/figures/summary"
	"peerstat/internal/protocol/node"
	"peerstat/internal/protocol/own"
	"peerstat/internal/testtool"
	"peerstat/lab/scenario"
	"peerstat/lab/sim"
)

// A snapshot of a disk has no sign that it is a copy, so only the replicas know that the node ran on after it.
func TestAPositionIsGivenUnlessTheDiskIsAnOldSnapshot(t *testing.T) {
	each(t, map[string]bool{"the same disk": false, "a snapshot": true}, func(t *testing.T, restored bool) {
		f := startWith(t, inRegions(t, scenario.Options{Epochs: 80}, 6), sim.Options{Unfed: true})
		f.until(f.midway(2))
		f.retry(5, own.Feeder{ID: "f", Sequence: 1, Position: "old"})
		f.until(f.midway(4))
		snapshot, want := f.Disk(5).Clone(), "new"
		f.until(f.midway(25))
		f.retry(5, own.Feeder{ID: "f", Sequence: 2, Position: "new"})
		f.Kill(5)
		if restored {
			f.Disk(5).Restore(snapshot)
			want = ""
		}
		f.until(f.midway(50))
		f.Start(5, scenario.SameDisk)
		for sure, at := false, f.midway(50); !sure; at += 100 * time.Millisecond {
			if f.until(at); at > f.midway(52) {
				t.Fatal("the node is still not sure of its log")
			}
			f.With(5, func(n *node.Node, _ clock.Time) {
				var latest own.Feeder
				if latest, sure = n.LatestOf("f"); sure && latest.Position != want {
					t.Errorf("the position is %q, want %q", latest.Position, want)
				}
			})
		}
	})
}

// retry sends a named write of one hit until the node takes it, and reports whether it was a duplicate.
func (f *fleet) retry(machine int, named own.Feeder) (duplicate bool) {
	f.t.Helper()
	for limit := f.Now() + 3*f.Length; f.Now() < limit; f.until(f.Now() + 100*time.Millisecond) {
		if taken := f.writeNamed(machine, named); taken.Counted {
			return taken.Duplicate
		}
	}
	f.t.Fatalf("#%d does not take %+v", machine, named)
	return false
}

func TestARetryIsKnownOnAnotherDisk(t *testing.T) {
	type change struct{ crashes, snapshot bool }
	each(t, map[string]change{
		"a stop and an empty disk": {}, "a crash and an empty disk": {crashes: true},
		"a stop and a snapshot": {snapshot: true}, "a crash and a snapshot": {true, true},
	}, func(t *testing.T, c change) {
		f := startWith(t, inRegions(t, scenario.Options{Epochs: 20}, 6), sim.Options{Unfed: true})
		f.until(f.midway(2))
		f.retry(5, own.Feeder{ID: "f", Sequence: 1, Position: "old"})
		f.until(f.midway(3))
		snapshot := f.Disk(5).Clone()
		f.retry(5, own.Feeder{ID: "f", Sequence: 3, Position: "new"})
		f.retry(5, own.Feeder{ID: "g", Sequence: 1})
		position, disk := "new", scenario.EmptyDisk
		if c.crashes {
			f.until(f.midway(4))
			f.Kill(5)
			position = ""
		} else {
			f.stop(5)
		}
		if c.snapshot {
			f.Disk(5).Restore(snapshot)
			disk = scenario.SameDisk
		}
		f.Start(5, disk)
		if !f.retry(5, own.Feeder{ID: "g", Sequence: 1}) || !f.retry(5, own.Feeder{ID: "f", Sequence: 3}) {
			t.Error("a retry was taken again")
		}
		if c.crashes && f.retry(5, own.Feeder{ID: "g", Sequence: 2}) { // It waits for last marks, which a crash does not leave.
			t.Error("a new write was taken for a retry")
		}
		f.With(5, func(n *node.Node, _ clock.Time) {
			if latest, sure := n.LatestOf("f"); !sure || latest.Sequence != 3 || latest.Position != position {
				t.Errorf("the latest write is %+v, want the position %q", latest, position)
			}
		})
		if f.retry(5, own.Feeder{ID: "f", Sequence: 2}) || f.retry(5, own.Feeder{ID: "f", Sequence: 4}) || f.retry(4, own.Feeder{ID: "f", Sequence: 3}) {
			t.Error("a new write was taken for a retry")
		}
	})
}

// A deploy on empty disks takes the node and its neighbours within a moment, so those that it asks go or have just come.
func TestARetryIsKnownWhenTheReplicasRestartToo(t *testing.T) {
	const writer = 0
	type deploy struct {
		stays int
		gap   time.Duration
	}
	deploys := map[string]deploy{}
	for stays := 1; stays <= 4; stays++ {
		for _, gap := range []time.Duration{0, 30 * ms, 150 * ms, 400 * ms} {
			deploys[fmt.Sprintf("all but #%d, %v apart", stays, gap)] = deploy{stays, gap}
		}
	}
	each(t, deploys, func(t *testing.T, c deploy) {
		f, named := startWith(t, inRegions(t, scenario.Options{Epochs: 20}, 4, 3, 3), sim.Options{Unfed: true}), own.Feeder{ID: "f", Sequence: 2}
		f.until(f.midway(2))
		f.retry(writer, own.Feeder{ID: "f", Sequence: 1})
		f.until(f.Close(4) - 2*time.Second)
		f.retry(writer, named)
		f.retryAmidDeploy(writer, named, without(span(0, 4), c.stays), c.gap, 0)
	})
}

// The hand-over targets of the stops are then no replicas, and the second process has next to no time to pass on what it learnt.
func TestARetryIsKnownThroughTwoDeploysOfALargeRegion(t *testing.T) {
	testtool.Long(t)
	type deploy struct {
		region, going int
		down          time.Duration
	}
	deploys := map[string]deploy{}
	for region := range 2 {
		for _, going := range []int{20, 38, 40} {
			for _, down := range []time.Duration{0, 4 * time.Second} {
				deploys[fmt.Sprintf("%d of region %d, the others down for %v", going, region, down)] = deploy{region, going, down}
			}
		}
	}
	each(t, deploys, func(t *testing.T, c deploy) {
		f := startWith(t, inRegions(t, scenario.Options{Epochs: 20, Loss: new(0.05)}, 40, 40, 10), sim.Options{Unfed: true})
		going := span(40*c.region, 40*c.region+c.going)
		f.until(f.Close(4) - 2*time.Second)
		for sequence := range uint64(2) {
			named := own.Feeder{ID: "f", Sequence: sequence + 1}
			f.retry(going[7], named)
			f.retryAmidDeploy(going[7], named, going, 10*ms, c.down)
		}
	})
}

// retryAmidDeploy stops machines a gap apart and starts each on an empty disk, the writer at once and the others after a time. The retry must be known.
func (f *fleet) retryAmidDeploy(writer int, named own.Feeder, going []int, gap, down time.Duration) {
	f.t.Helper()
	began, stopped, back := f.Now(), 0, map[int]bool{}
	for taken := (node.Outcome{}); !taken.Duplicate || len(back) < len(going); f.until(f.Now() + 5*ms) {
		for ; stopped < len(going) && f.Now() >= began+time.Duration(stopped)*gap; stopped++ {
			f.Stop(going[stopped])
		}
		for _, m := range going[:stopped] {
			if !back[m] && !f.Running(m) && (m == writer || f.Now() >= began+down) {
				back[m] = true
				f.Start(m, scenario.EmptyDisk)
			}
		}
		if back[writer] {
			taken = f.writeNamed(writer, named)
		}
		if taken.Counted && !taken.Duplicate || f.Now() > began+3*f.Length {
			f.t.Fatalf("after %v the retry gets %+v", f.Now()-began, taken.Receipt)
		}
	}
}

// Each case returns the machines that it has started. Once the epoch that they sit out is over, they take named writes.
func TestAnOrdinaryStartHoldsUpNoNamedWrite(t *testing.T) {
	restart := func(disk scenario.Disk, machines ...int) func(*fleet) []int {
		return func(f *fleet) []int {
			for i, m := range machines {
				f.until(f.Open(3) + time.Duration(i)*ms)
				f.retry(m, own.Feeder{ID: "f", Sequence: 1})
			}
			f.until(f.Open(5) + time.Second)
			for _, m := range machines {
				f.stop(m)
				f.Start(m, disk)
			}
			return machines
		}
	}
	each(t, map[string]func(*fleet) []int{
		"a new fleet":             func(*fleet) []int { return span(0, 8) },
		"all on their own disks":  restart(scenario.SameDisk, span(0, 8)...),
		"one on an empty disk":    restart(scenario.EmptyDisk, 5),
		"a roll with empty disks": restart(scenario.EmptyDisk, 4, 5, 6, 7),
		"a scale-out": func(f *fleet) []int {
			f.until(f.Open(5) + time.Second)
			for _, m := range span(8, 16) {
				f.Start(m, scenario.EmptyDisk)
			}
			return span(8, 16)
		},
	}, func(t *testing.T, start func(*fleet) []int) {
		s := inRegions(t, scenario.Options{Epochs: 20}, 16)
		for _, m := range span(8, 16) {
			s.Nodes[m].Spare = true
		}
		f := startWith(t, s, sim.Options{Unfed: true})
		started, named := start(f), own.Feeder{ID: "f", Sequence: 2}
		opens := f.Now().Truncate(f.Length) + f.Length
		for _, at := range []time.Duration{opens - time.Second, opens + 200*ms} {
			f.until(at)
			for _, m := range started {
				if taken := f.writeNamed(m, named); at > opens && !taken.Counted {
					t.Errorf("#%d: %s", m, taken.Reason)
				}
			}
		}
	})
}

// By then the roster shows the new process's own epochs, which must not pass for those of one that left no rows.
func TestAFirstNamedWriteAfterTheFirstAnswerIsNotHeldUp(t *testing.T) {
	each(t, map[string]scenario.Disk{"the same disk": scenario.SameDisk, "an empty disk": scenario.EmptyDisk}, func(t *testing.T, disk scenario.Disk) {
		f := startWith(t, inRegions(t, scenario.Options{Epochs: 30, Epoch: 2 * time.Second}, 6), sim.Options{Unfed: true})
		f.until(f.midway(3))
		f.retry(5, own.Feeder{ID: "f", Sequence: 1})
		f.stop(5)
		f.until(f.midway(8))
		f.Start(5, disk)
		f.until(f.midway(11))
		if f.retry(5, own.Feeder{ID: "f", Sequence: 2}); f.Now() > f.midway(12) {
			t.Errorf("it took %v", f.Now()-f.midway(11))
		}
	})
}

func TestAStopsPositionIsFoundAmidCrashes(t *testing.T) {
	each(t, map[string]time.Duration{"its hand-over targets are back at once": time.Second, "they stay away": 45 * time.Second}, func(t *testing.T, down time.Duration) {
		const writer = 7
		f := startWith(t, inRegions(t, scenario.Options{Epochs: 40}, 5, 4), sim.Options{Unfed: true})
		targets, last := without(span(5, 9), writer), own.Feeder{ID: "f", Sequence: 3, Position: "last"}
		f.until(f.Open(3).Truncate(time.Minute) + time.Minute)
		f.retry(writer, own.Feeder{ID: "f", Sequence: 1, Position: "first"})
		f.Kill(writer)
		f.Start(writer, scenario.SameDisk)
		f.retry(writer, own.Feeder{ID: "f", Sequence: 2, Position: "second"})
		f.until(f.Now() + f.Length + 3*time.Second)
		f.retry(writer, last)
		f.stop(writer)
		for _, m := range targets {
			f.Kill(m)
		}
		f.Start(writer, scenario.EmptyDisk)
		for back, sure := f.Now()+down, false; !sure; f.until(f.Now() + 100*ms) {
			for ; f.Now() >= back && len(targets) > 0; targets = targets[1:] {
				f.Start(targets[0], scenario.SameDisk)
			}
			f.With(writer, func(n *node.Node, now clock.Time) {
				var latest own.Feeder
				n.ChecksLog(now)
				if latest, sure = n.LatestOf("f"); sure && latest != last {
					t.Errorf("the latest write is %+v", latest)
				}
			})
		}
	})
}

// writeNamed sends a named write of one hit.
func (f *fleet) writeNamed(machine int, named own.Feeder) (taken node.Outcome) {
	f.With(machine, func(n *node.Node, now clock.Time) {
		hit := &summary.Batch{Counters: map[string]uint64{"hits": 1}}
		taken, _ = n.Write(now, &node.Write{Write: own.Write{Batches: []*summary.Batch{hit}, Feeder: named}})
	})
	return taken
}
