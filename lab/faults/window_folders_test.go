package faults

import (
	"testing"
	"time"

	"peerstat/lab/scenario"
)

// A node runs on an empty folder until it is just awaited, is cut off and crashes. It returns on its first folder, whose log says that it has sat out since.
func TestWritesInAnotherFolderAreAwaitedHoweverBrieflyThatWasInTouch(t *testing.T) {
	each(t, bothLifetimes, func(t *testing.T, ephemeral bool) {
		const moved, shelf = 3, 5
		l := openLedger(t, inRegions(t, ordinary, 6), []int{shelf}, forgetting(ephemeral, 0))
		swap := func() {
			l.halt(moved)
			l.SwapDisks(moved, shelf)
			l.Start(moved, scenario.SameDisk)
		}
		swap()
		for l.run(l.s.Epoch); !l.isAwaited(moved); {
			l.until(l.Now() + time.Second)
		}
		heal, first := l.Cut(scenario.Nodes(moved)), l.minuteAgo(0)+2*time.Minute
		l.run(150 * time.Second)
		l.Kill(moved)
		heal()
		swap()
		for range 100 {
			l.until(l.Now() + time.Second)
			l.judge(0, first)
		}
		swap()
		l.run(2 * time.Minute)
		if v := l.wantFinal(0, first, true); v.short != nil {
			t.Errorf("the minute is %+v", v)
		}
	})
}
