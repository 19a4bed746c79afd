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

// wantOnlyListed demands that #0 lists no machine but one, and that one too unless it says that there may be more.
func (f *fleet) wantOnlyListed(machine int) {
	f.t.Helper()
	listed, whole := f.missing(0, roster.Silent, roster.Late, roster.Restarted, roster.Stopped)
	if len(without(listed, machine)) > 0 || whole && !slices.Contains(listed, machine) {
		f.t.Errorf("the list is %v (whole: %v)", listed, whole)
	}
}

// The second region is counted only through a hand-over, so no member has its roll. It lacks one node, and one has said goodbye.
func TestAStoppedNodeThatIsCountedIsNotListedForAnother(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	inFleets(t, 8, func(t *testing.T, o scenario.Options) {
		const stops, crashes = 40, 41
		f := startWith(t, inRegions(t, o, 40, 2), sim.Options{Unfed: true})
		f.until(f.midway(3))
		f.Kill(crashes)
		f.until(f.midway(5))
		f.stop(stops)
		f.until(f.Close(5) + 3*time.Second)
		if a := f.latest(0); a.Total.Counted != 41 {
			t.Fatalf("the answer counts %d", a.Total.Counted)
		}
		f.wantOnlyListed(crashes)
	})
}

// The asker's latest answer is of an epoch that has ended, so that nobody has its roll.
func TestANodeThatCrashedAfterAnOldAnswerIsNotListedAsMissingFromIt(t *testing.T) {
	t.Parallel()
	inFleets(t, 4, func(t *testing.T, o scenario.Options) {
		const early, late = 10, 11
		f := startWith(t, inRegions(t, o, 12), sim.Options{Unfed: true})
		f.until(f.midway(3))
		f.Kill(early)
		f.until(f.Close(5) + 5*time.Second)
		f.Pause(0)
		f.Kill(late)
		f.until(f.Deadline(5) + time.Second)
		f.Resume(0)
		if a := f.latest(0); a.Epoch != f.Base()+5 || a.Total == nil {
			t.Fatalf("the latest answer is %+v", a)
		}
		f.wantOnlyListed(early)
	})
}

// A restart of the whole fleet loses the crashed node's name.
func TestAReplacedNodeDoesNotStandForOneWhoseNameIsLost(t *testing.T) {
	t.Parallel()
	inFleets(t, 4, func(t *testing.T, o scenario.Options) {
		const replaced, crashes, newcomer = 5, 8, 9
		f := withNewcomer(t, o.Seed, newcomer)
		f.until(f.midway(3))
		f.Kill(crashes)
		f.until(f.midway(5))
		for _, m := range span(0, crashes) {
			f.Stop(m)
		}
		f.until(f.midway(6))
		f.startAll(span(0, crashes), scenario.SameDisk)
		f.until(f.midway(10))
		f.stop(replaced)
		f.Start(newcomer, scenario.EmptyDisk)
		f.want(18, []int{0}, 8, 9)
		if listed, whole := f.missing(0, roster.Silent); whole && !slices.Contains(listed, crashes) {
			t.Errorf("the whole list is %v", listed)
		}
	})
}
