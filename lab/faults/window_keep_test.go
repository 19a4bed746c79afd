package faults

import (
	"testing"
	"time"

	"peerstat/internal/figures/summary"
	"peerstat/internal/testtool"
	"peerstat/lab/scenario"
)

// One node of a region is cut off, and then another dies. The operator's count is true, but cannot say which of the two remains.
func TestWindowsWaitForANodeThatACountHasDropped(t *testing.T) {
	each(t, bothLifetimes, func(t *testing.T, ephemeral bool) {
		const away, dead = 5, 6
		l := openLedger(t, inRegions(t, ordinary, 4, 3), nil, forgetting(ephemeral, 6*time.Minute))
		l.Cut(scenario.Nodes(away))
		l.run(20 * time.Second)
		l.Kill(dead)
		l.run(30 * time.Second)
		testtool.Must(t, l.forget(0, 1, 2))
		l.run(30 * time.Second)
		testtool.Must(t, l.forgetNodes(0, dead))
		l.run(4 * time.Minute)
		end := l.minuteAgo(2 * time.Minute)
		if l.wantFinal(0, end, false); !ephemeral {
			testtool.Must(t, l.forgetNodes(0, away))
		}
		l.run(3 * time.Minute)
		l.wantFinal(0, end, true)
	})
}

// The pages that are rebuilt after a crash cover only the node itself, and the process that was to cover the rest never joins.
func TestASitesMinuteTurnsFinalAfterACrashAndAStartWithNoUplink(t *testing.T) {
	t.Parallel()
	const site = 3
	l := openLedger(t, inRegions(t, ordinary, 3, 1), nil, nil)
	l.run(l.s.Epoch)
	l.until(l.Close(l.At(l.Now())) + time.Second)
	l.run(l.s.Epoch)
	end := l.minuteAgo(0)
	_, err := l.Write(site, &summary.Batch{Counters: map[string]uint64{"other": 1}})
	testtool.Must(t, err)
	l.Kill(site)
	heal := l.Cut(scenario.Nodes(site))
	l.Start(site, scenario.SameDisk)
	l.run(30 * time.Second)
	l.halt(site)
	heal()
	l.Start(site, scenario.SameDisk)
	l.run(4 * time.Minute)
	l.wantFinal(0, end, true)
	l.wantFinal(0, end+time.Minute, true)
}

func TestForgettingARegionEndsTheWaitForItsNodesThatHaveAgedOut(t *testing.T) {
	t.Parallel()
	l := openLedger(t, inRegions(t, ordinary, 4, 2), nil, forgetting(false, 40*time.Second))
	l.Kill(4)
	l.run(100 * time.Second)
	l.Kill(5)
	l.run(30 * time.Second)
	testtool.Must(t, l.forget(0, 1, 0))
	l.run(4 * time.Minute)
	l.wantFinal(0, l.minuteAgo(2*time.Minute), true)
}
