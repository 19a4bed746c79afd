package faults

import (
	"fmt"
	"math/rand/v2"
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
		after     time.Duration
	}
	const later = 30 * time.Second
	each(t, map[string]growth{"lasting": {false, 8, later}, "ephemeral": {true, 8, later}, "tenfold": {true, 34, later}, "tenfold at once": {true, 34, 0}}, func(t *testing.T, c growth) {
		if c.nodes > 8 {
			testtool.Long(t)
		}
		l := openLedger(t, inRegions(t, ordinary, c.nodes), span(5, c.nodes), forgetting(c.ephemeral, time.Minute))
		l.Cut(scenario.Nodes(2, 3, 4))
		l.run(c.after)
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

// Two of five are cut off. A third joins them before or after their votes have ended, and the other two gain newcomers.
func TestNodesThatChangeSidesMakeNoSecondQuorum(t *testing.T) {
	testtool.Long(t)
	waits := map[string]time.Duration{}
	for wait := 15 * time.Second; wait < 80*time.Second; wait += 7 * time.Second {
		waits[wait.String()] = wait
	}
	each(t, waits, func(t *testing.T, wait time.Duration) {
		l := openLedger(t, inRegions(t, ordinary, 7), span(5, 7), forgetting(true, 2*time.Minute))
		heal := l.Cut(scenario.Nodes(3, 4))
		l.until(l.Now() + wait)
		heal()
		l.Cut(scenario.Nodes(2, 3, 4))
		l.startAll(span(5, 7), scenario.EmptyDisk)
		l.run(6 * time.Minute)
		if end := l.minuteAgo(2 * time.Minute); l.judge(0, end).final && l.judge(2, end).final {
			t.Error("both sides are quorums")
		}
	})
}

// It is cut off after one total, before it votes, and then has nearly all the nodes that it knows of.
func TestANewcomerThatIsCutOffAndJoinedByManyIsNoQuorum(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	l := openLedger(t, inRegions(t, ordinary, 32), span(3, 32), forgetting(true, time.Minute))
	l.Start(3, scenario.EmptyDisk)
	l.until(l.Close(l.At(l.Now())) + 3*time.Second)
	l.Cut(scenario.Nodes(0, 1, 2))
	l.run(30 * time.Second)
	l.s.Seeds = []int{3}
	l.startAll(span(4, 32), scenario.EmptyDisk)
	l.run(5 * time.Minute)
	l.wantFinal(0, l.minuteAgo(2*time.Minute), true)
	l.wantFinal(3, l.minuteAgo(2*time.Minute), false)
}

// None of these loses half of a quorum within a lease.
func TestSmallFleetsKeepTheirQuorumThroughOneFaultAfterAnother(t *testing.T) {
	faults := map[string]func(l ledger){
		"a pod that keeps crashing under new names": func(l ledger) {
			for m := 3; m < 10; m++ {
				l.Start(m, scenario.EmptyDisk)
				l.run(20 * time.Second)
				l.Kill(m)
			}
		},
		"a crash, and then a deploy": func(l ledger) {
			l.Kill(2)
			l.run(50 * time.Second)
			for m := range 2 {
				l.halt(m)
				l.Start(m, scenario.SameDisk)
				l.run(30 * time.Second)
			}
		},
		"a crash, and then a long cut between the rest": func(l ledger) {
			l.Kill(2)
			heal := l.Cut(scenario.Nodes(0))
			l.run(10 * time.Minute)
			heal()
		},
		"a crash, and later a restart of the rest": func(l ledger) {
			l.Kill(2)
			l.run(time.Minute)
			l.halt(0, 1)
			l.startAll(span(0, 2), scenario.SameDisk)
		},
		"a long power cut that one does not survive": func(l ledger) {
			crash(l.fleet, span(0, 3))
			l.run(10 * time.Minute)
			l.startAll(span(0, 2), scenario.SameDisk)
		},
	}
	each(t, faults, func(t *testing.T, fault func(ledger)) {
		l := openLedger(t, inRegions(t, ordinary, 10), span(3, 10), forgetting(true, 3*time.Minute))
		fault(l)
		l.run(6 * time.Minute)
		l.wantFinal(0, l.minuteAgo(2*time.Minute), true)
	})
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

// In every epoch 2% of the pods crash by chance, and others start. Those that have yet to age out soon outnumber the living.
func TestMinutesTurnFinalThoughPodsKeepCrashing(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	const size, crashes = 10, 24
	l, pods := openLedger(t, inRegions(t, ordinary, size+crashes), span(size, size+crashes), forgetting(true, 15*time.Minute)), span(3, size)
	random, before := rand.New(rand.NewPCG(*seed, 2)), l.minuteAgo(0)
	for next := size; next < size+crashes; l.run(l.s.Epoch) {
		for i := range pods {
			if random.Float64() < 0.02*size/float64(len(pods)) && next < size+crashes { // The seeds are spared.
				l.Kill(pods[i])
				l.Start(next, scenario.EmptyDisk)
				pods[i], next = next, next+1
			}
		}
	}
	l.run(time.Minute) // A new process marks its sums as one-sided.
	l.wantFinal(0, before, true)
	l.run(17 * time.Minute)
	l.wantFinal(0, l.minuteAgo(2*time.Minute), true)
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

// A node joins one that is cut off just after a close, and adds it to a quorum's total that the others never see.
func TestATotalThatCrossesACutProlongsNoWait(t *testing.T) {
	t.Parallel()
	l := openLedger(t, inRegions(t, ordinary, 6), nil, forgetting(true, 2*time.Minute))
	heal := l.Cut(scenario.Nodes(1))
	aged := l.Close(l.At(l.Now())-1) + 2*time.Minute
	l.until(l.Close(l.At(l.Now())+2) + 2*time.Second)
	heal()
	l.Cut(scenario.Nodes(1, 2))
	if l.until(aged + time.Second); l.isAwaited(1) {
		t.Error("the node takes itself for awaited after it has aged out")
	}
}
