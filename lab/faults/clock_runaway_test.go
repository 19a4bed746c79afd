package faults

import (
	"fmt"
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

// slewed is a fleet at 10% loss in which some clocks run off by 2.5 s, at so much a second.
type slewed struct {
	sizes, off []int
	rate       time.Duration
}

// wantEachWriteOnce writes ten times a second to the writers, and demands that a judge's answers have just the confirmed writes.
// It returns how far outside its epoch any of them was made.
func (s slewed) wantEachWriteOnce(t *testing.T, seed uint64, writers []int, judge int) (f *fleet, misdated time.Duration) {
	const first, last, tick = 4, 18, 100 * ms
	f = startWith(t, inRegions(t, scenario.Options{Seed: seed, Day: scenario.Lossy}, s.sizes...), sim.Options{Unfed: true, Unchecked: true})
	f.until(f.Open(first) + time.Duration(seed)*1037*ms%f.Length)
	confirmed := map[int64]int64{}
	for moved := time.Duration(0); f.Now() < f.Close(last); f.until(f.Now() + tick) {
		if moved += s.rate / 10; moved.Abs() <= 2500*ms {
			for _, m := range s.off {
				f.Slew(m, s.rate/10)
			}
		}
		for _, m := range writers {
			if r := f.request(m, 1); r.Counted {
				epoch := r.Epoch - f.Base()
				confirmed[epoch]++
				misdated = max(misdated, f.Open(epoch)-f.Now(), f.Now()-f.Close(epoch))
			}
		}
	}
	for epoch := int64(first); epoch <= last-2; epoch++ {
		var counted int64
		if a := f.Answer(judge, epoch); a.Total != nil {
			if m := a.Total.Summary().Metric(summary.Counter, "requests"); m != nil {
				counted = m.Total().Int64()
			}
		}
		if counted != confirmed[epoch] {
			t.Errorf("fleet %d: epoch %d has %d of %d confirmed writes", seed, epoch, counted, confirmed[epoch])
		}
	}
	return f, misdated
}

func TestTheWritesOfClocksThatRunOffCountOnceInTheirOwnEpoch(t *testing.T) {
	testtool.Long(t)
	cases := map[string]slewed{}
	for _, rate := range []time.Duration{20 * ms, 40 * ms, 83 * ms, -40 * ms, -83 * ms} {
		cases[fmt.Sprint("one of three at ", rate)] = slewed{[]int{3}, []int{2}, rate}
		cases[fmt.Sprint("a region at ", rate)] = slewed{[]int{5, 5, 5}, span(10, 15), rate}
	}
	each(t, cases, func(t *testing.T, s slewed) {
		for seed := range uint64(4) {
			f, misdated := s.wantEachWriteOnce(t, seed, s.off, 0)
			// The limit is half a second from the peers' clocks, and each of those is known to within half a round trip.
			if misdated > 600*ms {
				t.Errorf("fleet %d: a write was confirmed %v outside its epoch", seed, misdated)
			}
			rest := without(f.all, s.off...)
			f.want(17, rest, len(rest), len(f.all))
			f.wantNoComplaints(rest)
			if m := slices.IndexFunc(s.off, func(m int) bool { return !f.shows(m, node.ProblemClock) }); m >= 0 {
				t.Errorf("fleet %d: #%d does not blame its clock", seed, s.off[m])
			}
		}
	})
}

func TestClocksThatAllRunOffKeepEachWrite(t *testing.T) {
	each(t, map[string]time.Duration{"ahead": 60 * ms, "behind": -60 * ms}, func(t *testing.T, rate time.Duration) {
		for seed := range uint64(4) {
			f, _ := slewed{[]int{6}, span(0, 6), rate}.wantEachWriteOnce(t, seed, span(0, 6), 0)
			f.wantWhole(16, f.all)
		}
	})
}

func TestMostClocksThatRunOffLoseNoWriteOfAnyNode(t *testing.T) {
	t.Parallel()
	known.Bug(t, "Confirmed writes can be lost when most clocks, but not all, are slewed", "confirmed writes", untilOneFails(10, func(t *testing.T, seed uint64) {
		slewed{[]int{5, 5, 5}, span(0, 10), -40 * ms}.wantEachWriteOnce(t, seed, span(0, 15), 0)
	}))
}

// The node has seen its clock move, but that is not all that it is off by.
func TestASlewedMachineThatStoodStillDeliversNoWriteToAnEarlierEpoch(t *testing.T) {
	t.Parallel()
	const off = 5
	f := unfed(t, 6)
	f.until(f.Close(5) - 6*time.Second)
	for range 10 {
		f.Slew(off, -40*ms)
		f.until(f.Now() + 500*ms)
	}
	f.confirm(span(0, off))
	testtool.Must(t, f.Suspend(off, 3*time.Second))
	f.request(off, 1000)
	f.want(5, span(0, off), 5, 6)
}

// While cut off, the nodes take part in epochs and keep their minority's totals back.
func TestEpochsWithNoAnswerForAClockThatWasAdriftAreRefilled(t *testing.T) {
	t.Parallel()
	side, by := span(5, 8), -800*ms
	f := startWith(t, inRegions(t, lossy, 5, 3), sim.Options{Unchecked: true})
	f.until(f.midway(6))
	heal := f.Cut(scenario.Nodes(side...))
	for range 200 {
		for _, m := range side {
			f.Slew(m, by/200)
		}
		f.until(f.Now() + 200*ms)
	}
	f.until(f.midway(13))
	heal()
	f.until(f.midway(17))
	for _, m := range side {
		f.StepClock(m, -by)
	}
	f.until(f.midway(20))
	for _, m := range side {
		counted, _ := f.refilled(m)
		for epoch := int64(2); epoch <= 18; epoch++ {
			if counted[epoch] == 0 {
				t.Errorf("#%d has no answer for epoch %d", m, epoch)
			}
		}
	}
}
