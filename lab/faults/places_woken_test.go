package faults

import (
	"slices"
	"testing"
	"time"

	"peerstat/internal/protocol/roster"
	"peerstat/internal/testtool"
	"peerstat/lab/scenario"
	"peerstat/lab/sim"
)

// withNewcomer starts a fleet of one region, all but its last node.
func withNewcomer(t *testing.T, seed uint64, nodes int) *fleet {
	s := inRegions(t, scenario.Options{Seed: seed}, nodes+1)
	s.Nodes[nodes].Spare = true
	return startWith(t, s, sim.Options{Unfed: true, Unchecked: true})
}

// replaceBesideACrash plays churn in the first region after which epoch 6 is owed more places than its total has, and calls away early in it.
func replaceBesideACrash(f *fleet, newcomer int, away func()) {
	const replaced, returns, restarts, crashes = 4, 5, 6, 7
	f.until(f.Open(4) + f.Length/100)
	f.Leave(replaced)
	f.until(f.Open(5) + f.Length/10)
	f.Leave(returns)
	f.restartCleanly([]int{returns})
	f.until(f.Open(5) + f.Length*32/100)
	f.restartCleanly([]int{restarts})
	f.Start(newcomer, scenario.EmptyDisk)
	f.until(f.Open(6) + f.Length*15/100)
	away()
	f.Kill(crashes)
	f.until(f.Open(6) + f.Length*44/100)
	f.Start(crashes, scenario.SameDisk)
}

func TestNodesThatWakeAfterChurnExpectAsManyAsTheRest(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	untilOneFails(20, func(t *testing.T, seed uint64) {
		const nodes = 14
		f, sleepers := withNewcomer(t, seed, nodes), span(8, 11)
		replaceBesideACrash(f, nodes, func() {
			for _, m := range sleepers {
				f.Pause(m)
			}
		})
		f.until(f.Close(6) + 11800*ms)
		for _, m := range sleepers {
			f.Resume(m)
		}
		// A revision may yet count a sleeper.
		counted := f.final(6, []int{0}).Total.Counted
		f.want(6, append(sleepers, 0), min(max(counted, 10), 10+len(sleepers)), nodes)
	})(t)
}

// withFarNodes starts 14 nodes in one region and the machines from 15 to 20 in another. Machine 14 is spare.
func withFarNodes(t *testing.T, seed uint64) *fleet {
	s := inRegions(t, scenario.Options{Seed: seed}, 15, 6)
	s.Nodes[14].Spare = true
	return startWith(t, s, sim.Options{Unfed: true, Unchecked: true})
}

// The node is in another region, so it has no names by which to work the places out.
func TestAFarNodeThatWasAwayExpectsAsManyAsTheRest(t *testing.T) {
	testtool.Long(t)
	const far = 20
	each(t, map[string]func(*fleet) (back func()){
		"paused":  func(f *fleet) func() { f.Pause(far); return func() { f.Resume(far) } },
		"crashed": func(f *fleet) func() { f.Kill(far); return func() { f.Start(far, scenario.SameDisk) } },
		"cut off": func(f *fleet) func() { return f.Cut(scenario.Nodes(far)) },
	}, func(t *testing.T, away func(*fleet) func()) {
		for seed := range uint64(8) {
			f := withFarNodes(t, seed)
			var back func()
			replaceBesideACrash(f, 14, func() { back = away(f); crash(f, span(8, 11)) })
			f.until(f.Close(6) + 7*time.Second + time.Duration(seed)*700*ms)
			back()
			f.want(6, []int{0, far}, 15, 20)
		}
	})
}

// The cut must fall between the total and the rumour of the places that it lacks, so each fleet is cut at several moments.
func TestANodeThatIsCutOffAsItGetsATotalExpectsAsManyAsTheRest(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	const far = 20
	for moment := 110 * ms; moment <= 220*ms; moment += 10 * ms {
		t.Run(moment.String(), func(t *testing.T) {
			t.Parallel()
			untilOneFails(40, func(t *testing.T, seed uint64) {
				f := withFarNodes(t, 5+seed)
				replaceBesideACrash(f, 14, func() { f.Kill(8) })
				f.until(f.Close(6) + moment)
				f.Cut(scenario.Nodes(far))
				if a := f.final(6, []int{far}); a.Total.Counted == 18 {
					f.want(6, []int{far}, 18, 20)
				}
			})(t)
		})
	}
}

func TestANodeThatIsCutOffAsItGetsAShortEpochsTotalExpectsAsManyAsTheRest(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	const far, moments = 20, 12
	untilOneFails(40*moments, func(t *testing.T, try uint64) {
		s := inRegions(t, scenario.Options{Seed: 5 + try/moments, Epoch: 3 * time.Second}, 15, 6)
		s.Nodes[14].Spare = true
		f := startWith(t, s, sim.Options{Unfed: true, Unchecked: true})
		replaceBesideACrash(f, 14, func() { f.Kill(8) })
		f.until(f.Close(6) + time.Duration(110+try%moments*10)*ms)
		f.Cut(scenario.Nodes(far))
		if a := f.final(6, []int{far}); a.Total.Counted == 18 {
			f.want(6, []int{far}, 18, 20)
		}
	})(t)
}

func TestACrashedNodeIsMissingThoughANewcomerSitsOut(t *testing.T) {
	t.Parallel()
	const nodes, crashes = 8, 6
	f := withNewcomer(t, 1, nodes)
	f.until(f.Open(4) + 2*time.Second)
	f.Start(nodes, scenario.EmptyDisk)
	f.until(f.Open(4) + 7*time.Second)
	f.Kill(crashes)
	f.until(f.Close(4) + 200*ms)
	f.Start(crashes, scenario.SameDisk)
	f.until(f.Close(4) + 3500*ms)
	if listed, whole := f.missing(0, roster.Restarted); !whole || !slices.Contains(listed, crashes) {
		t.Errorf("the list is %v (whole: %v)", listed, whole)
	}
}

// The leaver's successor is first counted in the next epoch, before this one's answer is final.
func TestAnEpochDoesNotExpectBothALeaverAndItsSuccessor(t *testing.T) {
	t.Parallel()
	const restarts, returns = 6, 7
	f := unfed(t, 8)
	f.until(f.midway(4))
	f.restartCleanly([]int{restarts})
	f.until(f.midway(5))
	f.Leave(returns)
	f.restartCleanly([]int{returns})
	f.want(5, span(0, restarts), 8, 8)
}
