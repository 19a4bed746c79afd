package faults

import (
	"slices"
	"testing"
	"time"

	"peerstat/internal/figures/summary"
	"peerstat/internal/testtool"
	"peerstat/internal/testtool/known"
	"peerstat/lab/scenario"
	"peerstat/lab/sim"
)

// The spike covers the close of this epoch, which is also the first with series.
const busyEpoch = 4

// scaledInOnBusyHosts returns a fleet whose busy epoch is final, and the machines that stayed. If stop is set, about half have not.
func scaledInOnBusyHosts(t *testing.T, o scenario.Options, stop bool) (f *tenanted, stay []int) {
	return scaledInTo(t, o, stop, 2, 50*ms)
}

// scaledInTo keeps about one in so many of the nodes of the three largest regions. The rest stop some time after the close.
func scaledInTo(t *testing.T, o scenario.Options, stop bool, oneIn int, at time.Duration) (f *tenanted, stay []int) {
	o.CPU = scenario.CPU{Cost: 20 * time.Microsecond, Spike: 8, PerCore: 100, Batch: true}
	f = startTenanted(t, o, 2000, 40, 40, 28, 16, 8, 4)
	f.fed = busyEpoch - 1
	f.after(2, 0)
	var gone []int
	for m := range 84 {
		if f.random.IntN(oneIn) < oneIn-1 && stop {
			gone = append(gone, m)
		}
	}
	stay = without(f.all, gone...)
	f.watch(every(5, stay))
	f.after(busyEpoch, at)
	for _, m := range gone {
		f.Stop(m)
	}
	f.after(busyEpoch+1, 8*time.Second)
	return f, stay
}

func (f *tenanted) wantBusyEpochWhole(stay []int) {
	f.t.Helper()
	f.wantHits(busyEpoch)
	f.want(busyEpoch, stay, len(f.all), len(f.all))
}

// The hosts keep up with the fleet's own work, as the case in which nobody stops shows. What a scale-in adds must not cost the epoch.
func TestAScaleInOnBusyHostsKeepsTheClosedEpoch(t *testing.T) {
	testtool.Long(t)
	each(t, map[string]bool{"nobody stops": false, "about half stop": true}, func(t *testing.T, stop bool) {
		inFleets(t, 6, func(t *testing.T, o scenario.Options) {
			f, stay := scaledInOnBusyHosts(t, o, stop)
			f.wantBusyEpochWhole(stay)
		})
	})
}

// In these fleets every node that some region's head knew in the series shard's best region has stopped.
func TestAScaleInOnBusyHostsDoesNotSplitASeriesShard(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	for _, seed := range []uint64{279, 282, 303} {
		f, _ := scaledInOnBusyHosts(t, scenario.Options{Day: scenario.Lossy, Seed: seed}, true)
		counts := map[int]bool{}
		for _, ended := range f.ended {
			if hits, holder := ended[busyEpoch].Figures.Metric(summary.Counter, "hits"); hits != nil {
				counts[holder.Counted] = true
			}
		}
		if len(counts) != 1 {
			t.Errorf("fleet %d: the watchers end on series shards of so many nodes: %v", seed, counts)
		}
	}
}

func keepsBusyEpoch(t *testing.T, seed uint64) {
	f, stay := scaledInOnBusyHosts(t, scenario.Options{Day: scenario.Lossy, Seed: seed}, true)
	f.wantBusyEpochWhole(stay)
}

// In these fleets a root that was stopping went just before its total was out.
func TestAScaleInOnBusyHostsLetsTheRootFinish(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	for _, seed := range []uint64{303, 314} {
		keepsBusyEpoch(t, seed)
	}
}

// In these fleets the best nodes of a series shard had all stopped, a goodbye was lost, or a shard had two roots.
func TestAScaleInOnBusyHostsFindsNewParentsInTime(t *testing.T) {
	testtool.Long(t)
	each(t, map[string]uint64{"324": 324, "219": 219, "223": 223, "321": 321, "211": 211, "247": 247, "283": 283}, keepsBusyEpoch)
}

// Those that stay could not rebuild the tree in time, so those that stop keep their places until the epoch is added up.
// Without that over half of these fleets lose readings. A rare one still does, which is the next test's.
func TestAScaleInByThreeQuartersOnBusyHostsSeldomLosesReadings(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	var short []uint64
	for seed := range uint64(10) {
		f, _ := scaledInTo(t, scenario.Options{Day: scenario.Lossy, Seed: seed}, true, 6, 50*ms)
		for _, ended := range f.ended {
			switch hits, _ := ended[busyEpoch].Figures.Metric(summary.Counter, "hits"); {
			case hits != nil && int(hits.Sum()) > f.hits[busyEpoch]:
				t.Errorf("fleet %d ends on %v hits, of %d", seed, hits.Sum(), f.hits[busyEpoch])
			case (hits == nil || int(hits.Sum()) < f.hits[busyEpoch]) && !slices.Contains(short, seed):
				short = append(short, seed)
			}
		}
	}
	if len(short) > 2 {
		t.Errorf("the fleets %v end on other than the confirmed hits", short)
	}
}

// Jitter looks like a queue, so the nodes keep their places until the epoch is added up. It never has the one that crashed before.
func TestABatchThatStopsDoesNotWaitForANodeThatHasCrashed(t *testing.T) {
	testtool.Long(t)
	inFleets(t, 4, func(t *testing.T, o scenario.Options) {
		f := startWith(t, inRegions(t, o, 6, 6, 6), sim.Options{Unfed: true})
		f.Impair(scenario.LinkFault{From: scenario.Everyone(), To: scenario.Everyone(), Delay: 75 * ms, Jitter: 150 * ms})
		f.until(f.midway(3))
		f.Kill(17)
		f.until(f.Close(5) - 200*ms)
		f.confirm(span(0, 17))
		batch := span(7, 17)
		for _, m := range batch {
			f.Stop(m)
		}
		f.until(f.Now() + 7*time.Second)
		if left := slices.DeleteFunc(batch, func(m int) bool { return !f.Running(m) }); len(left) > 0 {
			t.Errorf("%v are still running", left)
		}
		f.wantRequests(f.want(5, span(0, 7), 17, 18), 17, 10)
	})
}

// The hand-overs of an epoch that is about to close take the CPU that its totals need.
// As few as one fleet in fifty shows it, so a hundred may all pass.
func TestEveryScaleInOnBusyHostsKeepsTheClosedEpoch(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	known.Bug(t, "A large scale-in on overloaded hosts can leave nodes out of that epoch", "confirmed hits|want converged|another answer", untilOneFails(300, func(t *testing.T, seed uint64) {
		f, stay := scaledInTo(t, scenario.Options{Day: scenario.Lossy, Seed: seed}, true, 6, -500*ms)
		f.wantBusyEpochWhole(stay)
	}))
}

// Most of those that stop have never heard of the one that stays.
func TestOneNodeTakesTheReadingsOfAllTheOthers(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	inFleets(t, 3, func(t *testing.T, o scenario.Options) {
		f := startWith(t, inRegions(t, o, 150), sim.Options{Unfed: true, Unchecked: true})
		f.until(f.midway(3))
		f.confirm(f.all)
		for _, m := range span(0, 149) {
			f.Stop(m)
		}
		f.wantRequests(f.final(3, []int{149}), 150, 149)
	})
}
