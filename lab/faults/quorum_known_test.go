package faults

import (
	"slices"
	"testing"
	"time"

	"peerstat/internal/protocol/node"
	"peerstat/internal/testtool/known"
	"peerstat/lab/scenario"
)

// In a power cut one machine lasts longer than the rest. It dates its vote at its crash, and so tells them of a quorum that never was.
func TestANodeThatCrashesLateInAnOutageEndsNoVotes(t *testing.T) {
	t.Parallel()
	known.Bug(t, "A staggered outage can leave a fleet with no quorum", "reports no quorum", func(t *testing.T) {
		l := openLedger(t, inRegions(t, ordinary, 5), nil, forgetting(true, time.Minute))
		crash(l.fleet, span(1, 5))
		l.run(5 * l.s.Epoch)
		l.Kill(0)
		l.run(2 * l.s.Epoch)
		l.startAll(span(0, 4), scenario.SameDisk)
		l.run(5 * time.Minute)
		if slices.ContainsFunc(l.Status(0).Problems, func(p node.Problem) bool { return p.Code == node.ProblemNoQuorum }) {
			t.Fatal("a fleet with four of its five nodes reports no quorum")
		}
		l.wantFinal(0, l.minuteAgo(2*time.Minute), true)
	})
}

// Two of five are cut off until their votes have ended. They crash and restart as a third joins them, and the other two gain a newcomer.
func TestACrashRevivesNoVoteThatHasEnded(t *testing.T) {
	t.Parallel()
	known.Bug(t, "Both sides of a partition can call minutes final", "a false final", func(t *testing.T) {
		l := openLedger(t, inRegions(t, ordinary, 6), []int{5}, forgetting(true, time.Minute))
		heal := l.Cut(scenario.Nodes(3, 4))
		l.run(6 * l.s.Epoch)
		heal()
		l.Cut(scenario.Nodes(2, 3, 4))
		crash(l.fleet, span(3, 5))
		l.startAll(span(3, 5), scenario.SameDisk)
		l.Start(5, scenario.EmptyDisk)
		l.judgeBothSides(0, 2)
	})
}

// Two of five are cut off until their votes have ended. Two of the rest stop, and start beside them, knowing of no later quorum.
func TestNodesThatMoveOnEmptyDisksReviveNoVoteThatHasEnded(t *testing.T) {
	t.Parallel()
	known.Bug(t, "Both sides of a partition can call minutes final", "a false final", func(t *testing.T) {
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
	})
}

// judgeBothSides waits until the sides of a cut may have aged each other out, and judges a later minute on each.
func (l ledger) judgeBothSides(one, other int) {
	l.t.Helper()
	l.run(7 * time.Minute)
	end := l.minuteAgo(2 * time.Minute)
	l.judge(one, end)
	l.judge(other, end)
}
