package faults

import (
	"testing"
	"time"

	"peerstat/internal/base/clock"
	"peerstat/internal/protocol/node"
	"peerstat/internal/testtool"
	"peerstat/lab/scenario"
	"peerstat/lab/sim"
)

func (f *fleet) killAll() {
	for _, m := range f.all {
		f.Kill(m)
	}
}

func (f *fleet) startAll(machines []int, disk scenario.Disk) {
	for _, m := range machines {
		f.Start(m, disk)
	}
}

// Most nodes come back on empty disks, and one of those reads.
func TestHistoryOutlivesACrashOfTheWholeFleet(t *testing.T) {
	each(t, map[string][]int{"one node": {1}, "three": {3}, "forty": {20, 10, 10}}, func(t *testing.T, sizes []int) {
		inFleets(t, 2, func(t *testing.T, o scenario.Options) {
			f := start(t, inRegions(t, o, sizes...))
			f.until(f.midway(8))
			f.killAll()
			f.until(f.midway(12))
			kept := (len(f.all) + 3) / 4
			f.startAll(f.all[:kept], scenario.SameDisk)
			f.startAll(f.all[kept:], scenario.EmptyDisk)
			f.until(f.midway(15))
			counted, lacks := f.refilled(len(f.all) - 1)
			for epoch := int64(3); epoch < 12; epoch++ {
				if want := map[bool]int{true: len(f.all)}[epoch <= 6]; counted[epoch] != want || lacks[epoch] {
					t.Errorf("epoch %d has an answer of %d nodes (lacking: %v), want %d", epoch, counted[epoch], lacks[epoch], want)
				}
			}
		})
	})
}

// The whole fleet crashes inside a cut, and the smaller side is back long before the other.
func TestASavedAnswerOfAMinorityGivesWayToTheMajoritys(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	inFleets(t, 4, func(t *testing.T, o scenario.Options) {
		const before, inside = 3, 7
		f, majority, minority := start(t, inRegions(t, o, 3, 3, 3)), span(3, 9), span(0, 3)
		f.until(f.midway(5))
		heal := f.Cut(scenario.Regions(0))
		f.until(f.midway(10))
		f.killAll()
		heal()
		f.startAll(minority, scenario.SameDisk)
		f.until(f.midway(14))
		for _, m := range minority {
			if counted, lacks := f.refilled(m); counted[before] != len(f.all) || counted[inside] != 0 || !lacks[inside] {
				t.Errorf("while the majority is down #%d has %v, and lacks %v", m, counted, lacks)
			}
		}
		f.startAll(majority, scenario.SameDisk)
		f.until(f.Now() + 3*f.Length)
		for _, m := range f.all {
			if counted, _ := f.refilled(m); counted[before] != len(f.all) || counted[inside] != len(majority) {
				t.Errorf("#%d ends with %v", m, counted)
			}
		}
	})
}

// The fleet's clocks were ahead, and are set right while it is down. It comes to the same epochs again, with one node fewer.
func TestSavedAnswersFromTheFutureAreDropped(t *testing.T) {
	t.Parallel()
	f := startWith(t, inRegions(t, ordinary, 5), sim.Options{Unchecked: true, Unfed: true})
	f.until(f.midway(16))
	f.killAll()
	for _, m := range f.all {
		f.StepClock(m, -10*f.Length)
	}
	f.startAll(span(0, 4), scenario.SameDisk)
	f.until(f.midway(26))
	f.restart(3, scenario.SameDisk)
	f.until(f.midway(28))
	if counted, _ := f.refilled(3); counted[3] != 5 || counted[6] != 0 || counted[12] != 4 {
		t.Errorf("the history has answers of so many nodes: %v", counted)
	}
}

// The records of past figures have gone with the processes, but the settled view has not.
func TestAWindowByRegionOutlivesACrashOfTheWholeFleet(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	const crash = 200
	f := startWith(t, inRegions(t, scenario.Options{Day: scenario.Lossy, Epochs: crash + 10}, 8, 8, 8), sim.Options{Unchecked: true})
	f.until(f.midway(crash))
	f.killAll()
	f.startAll(f.all, scenario.SameDisk)
	f.until(f.midway(crash + 6))
	ask := node.Ask{Epoch: new(f.Base() + crash + 4), Window: 30 * time.Minute}
	if w := f.ask(1, ask).Window; w.MissingEpochs > 2 {
		t.Errorf("the window lacks %d epochs", w.MissingEpochs)
	}
	ask.ByRegion = true
	began := f.Now()
	if w := f.ask(1, ask).Window; w.MissingEpochs > 2 || f.Now()-began > 5*time.Second {
		t.Errorf("after %v the window by region is %+v", f.Now()-began, w)
	}
	ask.Live, began = true, f.Now()
	if w := f.ask(1, ask).Window; w.Epochs-w.MissingEpochs != 4 || f.Now()-began > 5*time.Second {
		t.Errorf("after %v the live answers by region are %+v", f.Now()-began, w)
	}
}

// Every node has shown the epoch's answer. They are back before its deadline or long after, and either way too late to add it up again.
func TestAnAnswerOutlivesAStopOfTheWholeFleetBeforeItsDeadline(t *testing.T) {
	testtool.Long(t)
	type stop struct {
		sizes       []int
		crashed     int
		after, down time.Duration
	}
	each(t, map[string]stop{
		"one node, back at once":        {[]int{1}, 0, 12500 * ms, 0},
		"three, back at once":           {[]int{3}, 0, 12100 * ms, 0},
		"one of twelve has crashed":     {[]int{6, 6}, 1, 12100 * ms, 0},
		"the same just before a freeze": {[]int{6, 6}, 1, 11500 * ms, 3 * time.Second},
		"forty, down for a minute":      {[]int{20, 10, 10}, 0, 3 * time.Second, time.Minute},
	}, func(t *testing.T, c stop) {
		inFleets(t, 2, func(t *testing.T, o scenario.Options) {
			const epoch = 6
			o.Epochs = 20
			f := start(t, inRegions(t, o, c.sizes...))
			living := f.all[:len(f.all)-c.crashed]
			f.until(f.midway(epoch - 1))
			for _, m := range f.all[len(living):] {
				f.Kill(m)
			}
			f.until(f.Close(epoch) + c.after)
			f.restartEach(living, func(int) time.Duration { return c.down })
			f.until(max(f.Now(), f.Deadline(epoch)) + 2*f.Length)
			for _, m := range living {
				if counted, _ := f.refilled(m); counted[epoch] != len(living) {
					t.Errorf("#%d has answers of so many nodes: %v", m, counted)
				}
			}
		})
	})
}

// Six nodes run, and the answers rightly expect nine. Then they restart in turn with another --expect, or with none.
func TestAnotherExpectMakesNoFinalAnswerConverged(t *testing.T) {
	type change struct {
		nodes, before, after int
		disk                 scenario.Disk
	}
	each(t, map[string]change{
		"removed":                 {6, 9, 0, scenario.SameDisk},
		"removed, on empty disks": {6, 9, 0, scenario.EmptyDisk},
		"lowered":                 {9, 9, 6, scenario.SameDisk},
		"added":                   {9, 0, 6, scenario.SameDisk},
	}, func(t *testing.T, c change) {
		const epoch = 6
		expect, running := c.before, span(0, 6)
		f := startWith(t, inRegions(t, ordinary, c.nodes), sim.Options{Unchecked: true, Configure: func(_ int, cfg *node.Config) { cfg.Expect = expect }})
		f.until(f.midway(epoch - 1))
		for _, m := range f.all[len(running):] {
			f.Kill(m)
		}
		f.want(epoch, running, 6, 9)
		expect = c.after
		for _, m := range running {
			f.restart(m, c.disk)
			f.until(f.Now() + 2*f.Length)
			f.refilled(m)
			f.With(m, func(n *node.Node, now clock.Time) {
				if a := n.Answer(now, f.Base()+epoch); a.Status != node.Partial || a.Expected != 9 {
					t.Errorf("#%d now says %v, and expects %d", m, a.Status, a.Expected)
				}
			})
		}
	})
}

func TestARestartGivesNoFinalAnswerAPeersExpect(t *testing.T) {
	each(t, map[string][2]int{"a lower one": {12, 8}, "one where it had none": {0, 12}}, func(t *testing.T, expect [2]int) {
		const epoch, m = 5, 4
		f := startWith(t, inRegions(t, ordinary, 8), sim.Options{Unchecked: true, Configure: func(machine int, cfg *node.Config) {
			cfg.Expect = map[bool]int{true: expect[0], false: expect[1]}[machine == m]
		}})
		before := f.final(epoch, []int{m})
		for range 8 {
			f.restart(m, scenario.SameDisk)
			f.until(f.Now() + 2*f.Length)
			f.refilled(m)
			f.With(m, func(n *node.Node, now clock.Time) {
				if a := n.Answer(now, before.Epoch); a.Status != before.Status || a.Expected != before.Expected {
					t.Fatalf("it said %v of %d, and now %v of %d", before.Status, before.Expected, a.Status, a.Expected)
				}
			})
		}
	})
}

// Three of five are back in time to add the epoch up again.
func TestASavedAnswerDoesNotGiveWayToAShorterOneOfItsEpoch(t *testing.T) {
	each(t, map[string]time.Duration{"the rest just too late": 13 * time.Second, "the rest much later": 30 * time.Second}, func(t *testing.T, late time.Duration) {
		const epoch = 6
		f := startWith(t, inRegions(t, scenario.Options{Day: scenario.Lossy, Epochs: 20}, 5), sim.Options{Unchecked: true})
		f.until(f.Close(epoch) + 1500*ms)
		f.restartEach(f.all, func(m int) time.Duration { return map[bool]time.Duration{true: 4 * time.Second, false: late}[m < 3] })
		f.until(f.Now() + 2*f.Length)
		for _, m := range f.all {
			if counted, _ := f.refilled(m); counted[epoch] != len(f.all) {
				t.Errorf("#%d has answers of so many nodes: %v", m, counted)
			}
		}
	})
}

func TestNodesThatAreBackAtDifferentTimesEndOnOneAnswerWithSeriesShards(t *testing.T) {
	t.Parallel()
	const epoch = 6
	f := startWith(t, inRegions(t, scenario.Options{Epochs: 20}, 5), sim.Options{Unfed: true, Unchecked: true})
	f.until(f.midway(epoch))
	for _, m := range f.all {
		f.writeRoutes(m, 600)
	}
	f.until(f.Close(epoch) + 3*time.Second)
	f.restartEach(f.all, func(m int) time.Duration {
		return map[bool]time.Duration{true: 3 * time.Second, false: 30 * time.Second}[m < 3]
	})
	f.until(f.Now() + 2*f.Length)
	for _, m := range f.all {
		if counted, _ := f.refilled(m); counted[epoch] != len(f.all) {
			t.Errorf("#%d has an answer of %d nodes", m, counted[epoch])
		}
	}
}

// Nobody reads from the node that has kept its disk, and it may be back long after the rest.
func TestOneDiskKeepsTheHistoryOfALargeFleet(t *testing.T) {
	testtool.Long(t)
	type outage struct {
		kept   int
		backIn int64
	}
	each(t, map[string]outage{"#7 with the rest": {7, 8}, "#120 with the rest": {120, 8}, "#60 later": {60, 11}, "#170 later": {170, 11}}, func(t *testing.T, c outage) {
		f := startWith(t, inRegions(t, scenario.Options{Epochs: 24}, 100, 50, 50), sim.Options{Unfed: true})
		f.until(f.midway(7))
		f.killAll()
		f.until(f.midway(8))
		f.startAll(without(f.all, c.kept), scenario.EmptyDisk)
		f.until(f.midway(c.backIn))
		f.Start(c.kept, scenario.SameDisk)
		f.until(f.midway(c.backIn + 6))
		counted, lacks := f.refilled(len(f.all) - 1)
		for epoch := int64(3); epoch <= 5; epoch++ {
			if counted[epoch] != len(f.all) || lacks[epoch] {
				t.Errorf("epoch %d has an answer of %d nodes (lacking: %v)", epoch, counted[epoch], lacks[epoch])
			}
		}
	})
}
