package faults

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"peerstat/internal/base/clock"
	"peerstat/internal/figures/summary"
	"peerstat/internal/protocol/node"
	"peerstat/internal/testtool"
	"peerstat/lab/scenario"
	"peerstat/lab/sim"
)

// slewed is a fleet at 10% loss in which some clocks run off by 2.5 s, at so much a second.
type slewed struct {
	sizes, off []int
	rate       time.Duration
}

const firstSlewed, lastSlewed = 4, 18

// write writes ten times a second to the writers. It returns the confirmed writes by epoch, and how far outside its epoch any was made.
func (s slewed) write(t *testing.T, seed uint64, writers []int) (f *fleet, confirmed map[int64]int64, misdated time.Duration) {
	const first, last, tick = firstSlewed, lastSlewed, 100 * ms
	f = startWith(t, inRegions(t, scenario.Options{Seed: seed, Day: scenario.Lossy}, s.sizes...), sim.Options{Unfed: true, Unchecked: true})
	f.until(f.Open(first) + time.Duration(seed)*1037*ms%f.Length)
	confirmed = map[int64]int64{}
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
	return f, confirmed, misdated
}

// wantEachWriteOnce demands that a judge's answers have just the confirmed writes.
func (s slewed) wantEachWriteOnce(t *testing.T, seed uint64, writers []int, judge int) (f *fleet, misdated time.Duration) {
	f, confirmed, misdated := s.write(t, seed, writers)
	for epoch := int64(firstSlewed); epoch <= lastSlewed-2; epoch++ {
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

// The fleet splits before a total has shown which side must give way, so answers lack some of the writes, as in any cut.
func TestWindowsHaveEachWriteOnceAfterMostClocksHaveRunOff(t *testing.T) {
	testtool.Long(t)
	each(t, map[string]time.Duration{"behind": -40 * ms, "ahead": 40 * ms, "far ahead": 83 * ms}, func(t *testing.T, rate time.Duration) {
		for seed := range uint64(2) {
			s := slewed{[]int{5, 5, 5}, span(0, 10), rate}
			f, confirmed, _ := s.write(t, seed, span(0, 15))
			// Either side's clocks are set by the other's.
			set, by := s.off, -2500*ms*(rate/rate.Abs())
			if seed%2 == 1 {
				set, by = without(f.all, s.off...), -by
			}
			for _, m := range set {
				f.StepClock(m, by)
			}
			f.until(f.Now() + 2*time.Minute)
			var want int64
			for _, writes := range confirmed {
				want += writes
			}
			for _, reader := range []int{0, 14} {
				if got := f.requestsOver(reader, 10*time.Minute); got != want {
					t.Errorf("fleet %d: the window of #%d has %d of %d confirmed writes", seed, reader, got, want)
				}
			}
		}
	})
}

func (f *fleet) requestsOver(reader int, window time.Duration) (requests int64) {
	done := false
	f.With(reader, func(n *node.Node, now clock.Time) {
		n.Read(now, node.Ask{Window: window, Once: true}, func(r node.Result, err error) {
			testtool.Must(f.t, err)
			for metric := range r.Figures.Metrics() {
				requests += metric.Figures.Total().Int64()
			}
			done = true
		})
	})
	for !done {
		f.until(f.Now() + 100*ms)
	}
	return requests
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
