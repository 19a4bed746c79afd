package faults

import (
	"fmt"
	"testing"
	"time"

	"peerstat/internal/protocol/node"
	"peerstat/internal/testtool"
	"peerstat/lab/scenario"
)

var bothLifetimes = map[string]bool{"lasting": false, "ephemeral": true}

// Three of five pods restart inside a cut, and a new one joins them. Nothing ages out.
func TestANewcomerBesideRestartedPodsIsNotAwaited(t *testing.T) {
	t.Parallel()
	l, back := openLedger(t, inRegions(t, ordinary, 6), []int{5}, forgetting(true, 0)), span(0, 3)
	l.stopFor(30*time.Second, back)
	l.Cut(scenario.Nodes(3, 4))
	l.startAll(back, scenario.SameDisk)
	l.Start(5, scenario.EmptyDisk)
	l.run(4 * time.Minute)
	l.wantFinal(3, l.minuteAgo(2*time.Minute), true)
}

// With enough newcomers the smaller side has nearly all the nodes that it knows of, as a fleet that starts has.
func TestTheSmallerSideOfACutStaysNoQuorumAsItGrows(t *testing.T) {
	type growth struct {
		ephemeral bool
		nodes     int
	}
	each(t, map[string]growth{"lasting": {false, 8}, "ephemeral": {true, 8}, "tenfold": {true, 34}}, func(t *testing.T, c growth) {
		if c.nodes > 8 {
			testtool.Long(t)
		}
		l := openLedger(t, inRegions(t, ordinary, c.nodes), span(5, c.nodes), forgetting(c.ephemeral, time.Minute))
		l.Cut(scenario.Nodes(2, 3, 4))
		l.run(30 * time.Second)
		l.startAll(span(5, c.nodes), scenario.EmptyDisk)
		l.run(5 * time.Minute)
		l.wantFinal(2, l.minuteAgo(2*time.Minute), c.ephemeral)
		l.wantFinal(0, l.minuteAgo(2*time.Minute), false)
	})
}

func TestNodesThatStartInsideALongCutAgeNobodyOut(t *testing.T) {
	each(t, bothLifetimes, func(t *testing.T, ephemeral bool) {
		l := openLedger(t, inRegions(t, ordinary, 10), nil, forgetting(ephemeral, time.Minute))
		l.stopFor(30*time.Second, span(0, 9))
		l.Cut(scenario.Nodes(9))
		l.startAll(span(0, 9), scenario.SameDisk)
		l.run(5 * time.Minute)
		l.wantFinal(9, l.minuteAgo(2*time.Minute), true)
		if v := l.wantFinal(0, l.minuteAgo(2*time.Minute), false); fmt.Sprint(v.waitingFor) != "["+l.s.RegionName(9)+"/"+l.s.Nodes[9].Name+"]" {
			t.Errorf("the minute waits for %v", v.waitingFor)
		}
	})
}

// Three nodes have aged out behind a cut. Just after a close the cut shifts, and one of the four voters carries their total across.
func TestATotalThatCrossesACutAdmitsNobody(t *testing.T) {
	each(t, map[string]time.Duration{"early": 500 * ms, "late": 5500 * ms}, func(t *testing.T, after time.Duration) {
		l := openLedger(t, inRegions(t, ordinary, 7), nil, forgetting(true, time.Minute))
		heal := l.Cut(scenario.Nodes(4, 5, 6))
		l.run(2 * time.Minute)
		l.until(l.Close(l.At(l.Now())) + after)
		heal()
		l.Cut(scenario.Nodes(0, 4, 5, 6))
		l.until(l.midway(l.At(l.Now()) + 1))
		l.run(5 * time.Minute)
		l.wantFinal(1, l.minuteAgo(2*time.Minute), true)
		l.wantFinal(4, l.minuteAgo(2*time.Minute), false)
	})
}

// Two of five are cut off, and still vote when a third joins them. The other two may not leave them out because newcomers have come.
func TestNewcomersDoNotTakeTheVotesOfSilentNodes(t *testing.T) {
	t.Parallel()
	l := openLedger(t, inRegions(t, ordinary, 7), span(5, 7), forgetting(true, 2*time.Minute))
	heal := l.Cut(scenario.Nodes(3, 4))
	l.run(40 * time.Second)
	heal()
	l.Cut(scenario.Nodes(2, 3, 4))
	l.startAll(span(5, 7), scenario.EmptyDisk)
	l.run(6 * time.Minute)
	l.wantFinal(0, l.minuteAgo(2*time.Minute), false)
	l.wantFinal(2, l.minuteAgo(2*time.Minute), true)
}

// That happens while the setting is being changed.
func TestANodeIsAwaitedForItsOwnForgetAfterIfThatIsLonger(t *testing.T) {
	each(t, map[string]int{"small": 7, "large": 70}, func(t *testing.T, nodes int) {
		if nodes > 7 {
			testtool.Long(t)
		}
		const patient = 6
		l := openLedger(t, inRegions(t, ordinary, nodes), nil, func(m int, cfg *node.Config) {
			if cfg.Ephemeral, cfg.ForgetAfter = true, time.Minute; m == patient {
				cfg.ForgetAfter = 5 * time.Minute
			}
		})
		l.Cut(scenario.Nodes(patient))
		l.run(270 * time.Second)
		end := l.minuteAgo(2 * time.Minute)
		l.wantFinal(0, end, false)
		l.run(2 * time.Minute)
		l.wantFinal(0, end, true)
	})
}

// In every epoch 2% of the pods crash, and others start. Those that have yet to age out soon outnumber the living.
func TestMinutesTurnFinalThoughPodsKeepCrashing(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	const size, crashes = 10, 24
	l, pods := openLedger(t, inRegions(t, ordinary, size+crashes), span(size, size+crashes), forgetting(true, 15*time.Minute)), span(3, size)
	before := l.minuteAgo(time.Minute)
	for next := size; next < size+crashes; next++ {
		l.Kill(pods[0])
		l.Start(next, scenario.EmptyDisk)
		pods = append(pods[1:], next)
		l.run(5 * l.s.Epoch)
		l.wantFinal(0, before, true)
	}
	l.wantFinal(0, l.minuteAgo(18*time.Minute), true)
}

func TestOrdinaryChangesToAFleetNeedNoOperator(t *testing.T) {
	testtool.Long(t)
	old, fresh := span(0, 6), span(6, 12)
	changes := map[string]func(l ledger){
		"a deploy under new names": func(l ledger) {
			l.startAll(fresh, scenario.EmptyDisk)
			l.run(20 * time.Second)
			l.s.Seeds = fresh[:3]
			l.stopFor(0, old)
		},
		"a scale-in, and then a restart": func(l ledger) {
			l.stopFor(30*time.Second, old[3:])
			l.stopFor(30*time.Second, old[:3])
			l.startAll(old[:3], scenario.SameDisk)
		},
		"a long power cut": func(l ledger) {
			crash(l.fleet, old)
			l.run(6 * time.Minute)
			l.startAll(old, scenario.SameDisk)
		},
	}
	each(t, changes, func(t *testing.T, change func(ledger)) {
		within(t, bothLifetimes, func(t *testing.T, ephemeral bool) {
			l := openLedger(t, inRegions(t, ordinary, 12), fresh, forgetting(ephemeral, 2*time.Minute))
			before := l.minuteAgo(0)
			change(l)
			l.run(5 * time.Minute)
			reader := l.running()[0]
			l.wantFinal(reader, before, true)
			l.wantFinal(reader, l.minuteAgo(2*time.Minute), true)
			l.wantNoComplaints(l.running())
		})
	})
}
