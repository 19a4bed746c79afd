package faults

import (
	"slices"
	"testing"
	"time"

	"peerstat/internal/figures/summary"
	"peerstat/internal/protocol/node"
	"peerstat/internal/testtool"
	"peerstat/internal/testtool/known"
	"peerstat/lab/scenario"
	"peerstat/lab/sim"
)

// counts are the totals of some counters.
type counts map[string]int

// minutesOf asks for the whole minutes that some epochs lie in.
func (f *fleet) minutesOf(first, last int64) node.Ask {
	minute := func(epoch int64) time.Duration { return f.Open(f.Base() + epoch).Truncate(time.Minute) }
	return node.Ask{End: minute(last) + time.Minute, Window: minute(last) + time.Minute - minute(first), Once: true}
}

// wantWindow gives the fleet its time to heal, and demands exact totals on each of some machines. It returns the last one's window.
func (f *fleet) wantWindow(ask node.Ask, machines []int, want counts) (r node.Result) {
	f.t.Helper()
	f.until(f.Now() + scenario.HealFor)
	for _, machine := range machines {
		r = f.ask(machine, ask)
		for name, sum := range want {
			has := 0
			if m, _ := r.Figures.Metric(summary.Counter, name); m != nil {
				has = int(m.Sum())
			}
			if has != sum {
				known.Errorf(f.t, "the window on #%d has %d %s, and %d were confirmed: %+v", machine, has, name, sum, r.Window)
			}
		}
	}
	return r
}

// wantSettled demands that an epoch's minute has one request and so many hits of each of some writers, of which so many stopped within the epoch.
// The machines must also end on one answer or on none, which counts a node only with its request.
func (f *fleet) wantSettled(epoch int64, machines []int, writers, routes, incomplete int) {
	f.t.Helper()
	r := f.wantWindow(f.minutesOf(epoch, epoch), machines, counts{"requests": writers, "hits": writers * routes})
	if m, _ := r.Figures.Metric(summary.Counter, "requests"); m != nil && m.Incomplete != incomplete {
		f.t.Errorf("%d nodes are incomplete, not %d", m.Incomplete, incomplete)
	}
	for _, m := range machines {
		f.refilled(m)
	}
	if !slices.ContainsFunc(machines, func(m int) bool { return f.Answer(m, epoch).Total != nil }) {
		return
	}
	a, requests := f.final(epoch, machines), 0
	if m := a.Total.Summary().Metric(summary.Counter, "requests"); m != nil {
		requests = int(m.Sum())
	}
	if idle := len(f.all) - writers; requests > a.Total.Counted || requests < a.Total.Counted-idle || a.Expected < writers {
		f.t.Errorf("the answer has %d requests from %d of %d nodes", requests, a.Total.Counted, a.Expected)
	}
}

// wantAllHits demands that windows have every hit that was confirmed so far.
func (f *tenanted) wantAllHits(machines []int) {
	f.t.Helper()
	all := 0
	for _, hits := range f.hits {
		all += hits
	}
	f.wantWindow(f.minutesOf(0, f.fed), machines, counts{"hits": all})
}

// playSettling runs a schedule whose windows are checked, and demands that no write is excused.
func playSettling(t *testing.T, s *scenario.Scenario) {
	t.Helper()
	if lost := play(t, s).Lost; lost > 0 {
		t.Errorf("the checker lets %d writes be lost", lost)
	}
}

func TestADeployOnSaturatedHostsSettles(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	const noScaleIn = 1000
	s := saturatedFleet(t, 0)
	s.Labelled = nil
	deployAndScaleIn(s, s.Calendar().Open(4), noScaleIn, 30*time.Second)
	f := newTenanted(startWith(t, s, sim.Options{Unfed: true, Unchecked: true}), 2000, 40)
	f.after(11, 0)
	f.wantAllHits(every(10, f.all))
}

// None of those that stop is ever back.
func TestAScaleInOnBusyHostsSettles(t *testing.T) {
	testtool.Long(t)
	each(t, map[string]time.Duration{"before the close": -500 * ms, "after it": 50 * ms}, func(t *testing.T, at time.Duration) {
		inFleets(t, 5, func(t *testing.T, o scenario.Options) {
			f, stay := scaledInTo(t, o, true, 6, at)
			f.wantAllHits(stay)
		})
	})
}

// The headline may count a node whose series shards never left it.
func TestACrashJustAfterACloseSettles(t *testing.T) {
	testtool.Long(t)
	each(t, map[string]bool{"calm hosts": false, "strained hosts": true}, func(t *testing.T, strained bool) {
		f := startTenanted(t, lossy, 2000, 40, 15, 10, 5)
		for epoch := int64(3); strained && epoch < 5; epoch++ {
			f.after(epoch, -time.Second)
			f.strain(epoch)
		}
		f.after(5, 150*ms)
		for _, m := range every(3, f.all) {
			f.Kill(m)
		}
		f.after(7, 0)
		f.startAll(every(3, f.all), scenario.SameDisk)
		f.wantAllHits(f.all)
	})
}

func TestTheWritesOfAProcessThatIsCutOffAndOfItsReplacementSettle(t *testing.T) {
	t.Parallel()
	f, _, back := replaced(t, 0, cutFirst)
	f.confirm([]int{firstOfName})
	back()
	f.wantWindow(f.minutesOf(8, 8), f.all, counts{"requests": 1001})
}

// The other node is out of reach for longer than an ordinary stop takes, and the disk of the one that stops is never seen again.
func TestAStopWaitsForAHandOverTargetThatIsSoonBack(t *testing.T) {
	each(t, map[string]func(*fleet) (back func()){
		"it is cut off": func(f *fleet) func() { return f.Cut(scenario.Nodes(1)) },
		"it has crashed, and lost its disk": func(f *fleet) func() {
			f.Kill(1)
			return func() { f.Start(1, scenario.EmptyDisk) }
		},
	}, func(t *testing.T, away func(*fleet) func()) {
		f := unfed(t, 2)
		f.until(f.midway(3))
		back := away(f)
		f.confirm([]int{0})
		f.until(f.midway(8)) // No answer can count the write any more.
		f.Stop(0)
		f.until(f.Now() + 8*time.Second)
		back()
		f.until(f.Now() + 5*time.Second)
		f.wantExited(0)
		f.wantSettled(3, []int{1}, 1, 0, 0)
	})
}

// Each node stops while its timers are late, so that the last has only what was passed on.
func TestStrainedStopsPassOnOldRowsToo(t *testing.T) {
	t.Parallel()
	f := unfed(t, 12)
	f.until(f.midway(3))
	f.confirm(f.all)
	f.until(f.Open(100))
	last := slices.MinFunc(f.all, func(a, b int) int { return f.Status(a).Rows.Rows - f.Status(b).Rows.Rows })
	going := without(f.all, last)
	f.strain(101)
	f.strain(102)
	for _, m := range going {
		f.Stop(m)
	}
	f.until(f.Now() + 2*scenario.StopWithin)
	f.wantExited(going...)
	f.wantSettled(3, []int{last}, len(f.all), 0, 0)
}

// strain makes every node's timers late at an epoch's close.
func (f *fleet) strain(epoch int64) {
	f.until(f.Close(epoch) - 100*ms)
	for _, m := range f.all {
		f.Pause(m)
	}
	f.until(f.Close(epoch) + 100*ms)
	for _, m := range f.all {
		f.Resume(m)
	}
}
