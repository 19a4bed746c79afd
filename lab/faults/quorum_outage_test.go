package faults

import (
	"fmt"
	"testing"
	"time"

	"peerstat/internal/base/clock"
	"peerstat/internal/protocol/node"
	"peerstat/internal/testtool"
	"peerstat/lab/scenario"
	"peerstat/lab/sim"
)

// In a power cut one machine lasts longer than the rest.
func TestANodeThatCrashesLateInAnOutageEndsNoVotes(t *testing.T) {
	t.Parallel()
	l := openLedger(t, inRegions(t, ordinary, 5), nil, forgetting(true, time.Minute))
	crash(l.fleet, span(1, 5))
	l.run(5 * l.s.Epoch)
	l.Kill(0)
	l.run(2 * l.s.Epoch)
	l.startAll(span(0, 4), scenario.SameDisk)
	l.run(5 * time.Minute)
	if l.reportsNoQuorum(0) {
		t.Fatal("a fleet with four of its five nodes reports no quorum")
	}
	l.wantFinal(0, l.minuteAgo(2*time.Minute), true)
}

// Two of five are cut off until their votes have ended. They crash and restart as a third joins them, and the other two gain a newcomer.
func TestACrashRevivesNoVoteThatHasEnded(t *testing.T) {
	t.Parallel()
	l := openLedger(t, inRegions(t, ordinary, 6), []int{5}, forgetting(true, time.Minute))
	heal := l.Cut(scenario.Nodes(3, 4))
	l.run(6 * l.s.Epoch)
	heal()
	l.Cut(scenario.Nodes(2, 3, 4))
	crash(l.fleet, span(3, 5))
	l.startAll(span(3, 5), scenario.SameDisk)
	l.Start(5, scenario.EmptyDisk)
	l.judgeBothSides(0, 2)
}

// Two of five are cut off until their votes have ended. Two of the rest stop, and start beside them, knowing of no later quorum.
func TestNodesThatMoveOnEmptyDisksReviveNoVoteThatHasEnded(t *testing.T) {
	t.Parallel()
	l, moved := openLedger(t, inRegions(t, ordinary, 7), span(5, 7), forgetting(true, 3*time.Minute)), span(1, 3)
	heal := l.Cut(scenario.Nodes(3, 4))
	l.startAll(span(5, 7), scenario.EmptyDisk)
	l.run(9 * l.s.Epoch)
	l.halt(moved...)
	heal()
	l.Cut(scenario.Nodes(1, 2, 3, 4))
	l.s.Seeds = span(0, 5)
	l.startAll(moved, scenario.EmptyDisk)
	l.judgeBothSides(0, 3)
}

// judgeBothSides waits until the sides of a cut may have aged each other out, and judges a later minute on each.
func (l ledger) judgeBothSides(one, other int) {
	l.t.Helper()
	l.run(7 * time.Minute)
	end := l.minuteAgo(2 * time.Minute)
	l.judge(one, end)
	l.judge(other, end)
}

// Three of five are stopped for long enough to be saved so. The other two crash within a minute of their return, and start behind a cut.
func TestACrashSoonAfterADeployRestoresNoStops(t *testing.T) {
	waits := map[string]time.Duration{"at once": 0, "after one epoch": 10 * time.Second, "after two": 20 * time.Second, "after three": 30 * time.Second}
	each(t, waits, func(t *testing.T, wait time.Duration) {
		l := openLedgerWith(t, inRegions(t, ordinary, 5), nil, sim.Options{SavesVotes: true, Configure: forgetting(true, time.Minute)})
		l.halt(span(2, 5)...)
		l.run(80 * time.Second)
		l.startAll(span(2, 5), scenario.SameDisk)
		l.run(wait)
		crash(l.fleet, span(0, 2))
		l.Cut(scenario.Nodes(0, 1))
		l.startAll(span(0, 2), scenario.SameDisk)
		l.judgeBothSides(0, 2)
	})
}

// Totals reach few nodes at such a loss. That must not end the votes of the rest, until one death leaves too few.
func TestHeavyLossAndOneDeathLeaveAQuorum(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	for number := *firstSchedule; number < *firstSchedule+*schedules; number++ {
		t.Run(fmt.Sprint(number), func(t *testing.T) {
			t.Parallel()
			nodes, loss := 3+int(number%4), 0.55+0.05*float64(number%7)
			l := openLedger(t, inRegions(t, scenario.Options{Seed: number}, nodes), nil, forgetting(true, 5*time.Minute))
			all := scenario.Nodes(span(0, nodes)...)
			heal := l.Impair(scenario.LinkFault{From: all, To: all, Loss: loss})
			l.until(l.Now() + 20*l.s.Epoch)
			l.Kill(nodes - 1)
			l.until(l.Now() + 10*l.s.Epoch)
			heal()
			l.until(l.Now() + 15*l.s.Epoch)
			if l.reportsNoQuorum(0) {
				t.Errorf("%d of %d nodes have no quorum after a loss of %.2f", nodes-1, nodes, loss)
			}
		})
	}
}

// The fleet's size stays the same throughout.
func TestAVoteIsDueToBeSavedAsSoonAsNodesAreBack(t *testing.T) {
	type absence struct {
		stops bool
		lasts time.Duration
		saves bool
	}
	each(t, map[string]absence{
		"from a stop": {true, 30 * time.Second, true}, "from a brief stop": {true, 10 * time.Second, true}, "from a long silence": {false, 2 * time.Minute, true},
		"from one missed answer": {false, 10 * time.Second, false}, "nobody was away": {},
	}, func(t *testing.T, c absence) {
		l, away := openLedger(t, inRegions(t, ordinary, 5), nil, nil), span(3, 5)
		revision := func() (revision int) {
			l.With(0, func(n *node.Node, _ clock.Time) { revision = n.VoteRevision() })
			return revision
		}
		end := func() { l.startAll(away, scenario.SameDisk) }
		if c.stops {
			l.halt(away...)
		} else {
			end = l.Cut(scenario.Nodes(away...))
		}
		l.run(c.lasts)
		before := revision()
		end()
		l.until(l.Close(l.At(l.Now())) + 5*time.Second) // Their first total admits nobody yet.
		if saves := revision() != before; saves != c.saves {
			t.Errorf("saves: %v, want %v", saves, c.saves)
		}
	})
}

// One of three dies. Another crashes just as the quorum ends that one's vote, and is back at once on its own disk.
func TestACrashSoonAfterADeathLeavesAQuorum(t *testing.T) {
	testtool.Long(t)
	gaps := map[string]time.Duration{}
	for gap := 13 * time.Second; gap < 40*time.Second; gap += 1500 * ms {
		gaps[gap.String()] = gap
	}
	each(t, gaps, func(t *testing.T, gap time.Duration) {
		l := openLedgerWith(t, inRegions(t, ordinary, 3), nil, sim.Options{SavesVotes: true, Configure: forgetting(true, 5*time.Minute)})
		l.Kill(2)
		l.until(l.Now() + gap)
		l.Kill(1)
		l.until(l.Now() + 2*time.Second)
		l.Start(1, scenario.SameDisk)
		if l.until(l.Now() + 15*l.s.Epoch); l.reportsNoQuorum(0) {
			t.Error("two of three have no quorum")
		}
	})
}

// It had stopped or crashed before the cut, and starts beside two whose votes have ended, and two that have moved on empty disks.
func TestANodeThatHadLeftTheElectorateIsNoWitness(t *testing.T) {
	each(t, map[string]bool{"by a stop": false, "by a crash": true}, func(t *testing.T, crashes bool) {
		l := openLedgerWith(t, inRegions(t, ordinary, 8), span(6, 8), sim.Options{SavesVotes: true, Configure: forgetting(true, 3*time.Minute)})
		if crashes {
			l.Kill(5)
			l.run(4 * l.s.Epoch)
		} else {
			l.halt(5)
		}
		l.run(3 * l.s.Epoch)
		heal, moved := l.Cut(scenario.Nodes(3, 4, 5)), span(1, 3)
		l.startAll(span(6, 8), scenario.EmptyDisk)
		l.run(9 * l.s.Epoch)
		l.halt(moved...)
		heal()
		l.Cut(scenario.Nodes(1, 2, 3, 4, 5))
		l.s.Seeds = span(0, 5)
		l.startAll(moved, scenario.EmptyDisk)
		l.Start(5, scenario.SameDisk)
		l.judgeBothSides(0, 3)
	})
}

// Two of four are enough, since the other two cannot have been a quorum.
func TestHalfOfTheElectorateAreEnoughWitnesses(t *testing.T) {
	t.Parallel()
	l := openLedger(t, inRegions(t, ordinary, 4), nil, forgetting(true, 5*time.Minute))
	crash(l.fleet, span(2, 4))
	l.run(5 * l.s.Epoch)
	l.Start(2, scenario.EmptyDisk)
	if l.run(15 * l.s.Epoch); l.reportsNoQuorum(0) {
		t.Error("three of four have no quorum")
	}
}
