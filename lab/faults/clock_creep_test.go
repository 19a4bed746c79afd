package faults

import (
	"slices"
	"testing"
	"time"

	"peerstat/internal/figures/summary"
	"peerstat/internal/protocol/node"
	"peerstat/internal/testtool"
	"peerstat/lab/scenario"
	"peerstat/lab/sim"
)

// creep moves some clocks by so much in all, in three steps that end in epoch 7.
func (f *fleet) creep(machines []int, by time.Duration) {
	for _, epoch := range []int64{3, 5, 7} {
		f.until(f.midway(epoch))
		for _, m := range machines {
			f.StepClock(m, by/3)
		}
	}
}

func TestAClockThatIsOffBySmallStepsSitsOut(t *testing.T) {
	testtool.Long(t)
	type drift struct{ sizes, off []int }
	each(t, map[string]time.Duration{"ahead": 700 * ms, "behind": -700 * ms, "far behind": -900 * ms}, func(t *testing.T, by time.Duration) {
		within(t, map[string]drift{
			"one of three": {[]int{3}, []int{2}}, "one of six": {[]int{6}, []int{5}}, "two of six": {[]int{6}, span(4, 6)},
			"one of forty": {[]int{30, 10}, []int{20}}, "a region": {[]int{20, 8}, span(20, 28)},
		}, func(t *testing.T, c drift) {
			f := unfed(t, c.sizes...)
			rest := without(f.all, c.off...)
			f.creep(c.off, by)
			f.want(14, rest, len(rest), len(f.all))
			f.wantNoComplaints(rest)
			for _, m := range c.off {
				if !f.shows(m, node.ProblemClock) {
					t.Errorf("#%d reports %v", m, f.Status(m).Problems)
				}
				f.StepClock(m, -by/2)
			}
			f.wantWhole(19, f.all)
		})
	})
}

func TestAClockThatCreepsAwayLosesNoConfirmedWrite(t *testing.T) {
	t.Parallel()
	const off, last = 5, 14
	f := unfed(t, 6)
	f.creep([]int{off}, 690*ms)
	confirmed := map[int64]bool{}
	for ; f.Now() < f.Close(last); f.until(f.Now() + time.Second) {
		r, err := f.Write(off, &summary.Batch{Counters: map[string]uint64{"requests": 1}})
		if err == nil && r.Counted {
			confirmed[r.Epoch-f.Base()] = true
		}
	}
	for epoch := int64(7); epoch <= last; epoch++ {
		if counted := f.final(epoch, span(0, off)).Total.Counted; confirmed[epoch] && counted != 6 {
			t.Errorf("epoch %d has a confirmed write, and counts %d nodes", epoch, counted)
		}
	}
	if !confirmed[7] || confirmed[last] {
		t.Errorf("it confirmed writes for %v", confirmed)
	}
}

// Neither half can be said to have the fleet's time.
func TestHalfOfTheClocksPutNoOthersOut(t *testing.T) {
	t.Parallel()
	f := unfed(t, 8)
	f.creep(span(4, 8), 600*ms)
	f.wantWhole(20, f.all)
	if slices.ContainsFunc(f.all, func(m int) bool { return f.shows(m, node.ProblemClock) }) {
		t.Error("a node blames its clock")
	}
}

func TestALargeMinorityOfClocksPutsNoOtherOut(t *testing.T) {
	testtool.Long(t)
	seeds(t, 8, func(seed uint64) {
		f := start(t, inRegions(t, scenario.Options{Seed: seed}, 11, 9))
		f.creep(span(11, 20), 660*ms)
		for f.Now() < f.Close(25) {
			f.until(f.Now() + time.Second)
			for m := range 11 {
				if f.shows(m, node.ProblemClock) {
					t.Fatalf("#%d reports %v", m, f.Status(m).Problems)
				}
			}
		}
	})
}

func TestManyClocksThatCreepTogetherSitOut(t *testing.T) {
	testtool.Long(t)
	type drift struct{ sizes, off, down []int }
	within(t, map[string]drift{
		"a region":                   {sizes: []int{26, 22}, off: span(26, 48)},
		"a third of a large fleet":   {sizes: []int{40, 40, 40}, off: span(80, 120)},
		"parts of regions":           {sizes: []int{15, 15}, off: span(9, 21)},
		"while nearly half are down": {sizes: []int{20}, off: span(8, 11), down: span(11, 20)},
	}, func(t *testing.T, c drift) {
		f := unfed(t, c.sizes...)
		rest := without(f.all, slices.Concat(c.off, c.down)...)
		f.until(f.midway(2))
		crash(f, c.down)
		f.creep(c.off, 660*ms)
		f.want(12, rest, len(rest), len(f.all))
	})
}

// The clocks that have moved are the fleet's now.
func TestMostClocksThatCreepTogetherStayIn(t *testing.T) {
	testtool.Long(t)
	seeds(t, 4, func(seed uint64) {
		f := start(t, inRegions(t, scenario.Options{Seed: seed, Day: scenario.Lossy}, 12, 12, 6))
		moved := span(0, 24)
		f.creep(moved, 660*ms)
		for f.Now() < f.Close(16) {
			f.until(f.Now() + time.Second)
			if at := slices.IndexFunc(moved, func(m int) bool { return f.shows(m, node.ProblemClock) }); at >= 0 {
				t.Fatalf("#%d reports %v", at, f.Status(at).Problems)
			}
		}
	})
}

// The clocks move no faster than NTP may correct a right one.
func TestManyClocksThatCreepUnseenSitOut(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	f, off := unfed(t, 26, 22), span(26, 48)
	for epoch := int64(3); epoch < 150; epoch++ {
		f.until(f.midway(epoch))
		for _, m := range off {
			f.Slew(m, 4500*time.Microsecond)
		}
	}
	f.want(154, span(0, 26), 26, 48)
}

func TestAClockThatIsOffByTwoStepsSitsOutWithinFourEpochs(t *testing.T) {
	t.Parallel()
	f := start(t, inRegions(t, ordinary, 6))
	for _, epoch := range []int64{3, 5} {
		f.until(f.midway(epoch))
		f.StepClock(5, 350*ms)
	}
	f.want(9, f.all[:5], 5, 6)
}

// runAway slews some clocks to 1.5 s ahead at so much a second, and calls each in every quarter of a second until some time after.
func (f *fleet) runAway(machines []int, rate time.Duration, each func()) {
	for ahead, end := time.Duration(0), f.Now()+12*f.Length; f.Now() < end; f.until(f.Now() + 250*ms) {
		if ahead += rate / 4; ahead <= 1500*ms {
			for _, m := range machines {
				f.Slew(m, rate/4)
			}
		}
		each()
	}
}

func TestClocksThatRunAheadPutNoOtherOut(t *testing.T) {
	testtool.Long(t)
	each(t, map[string]time.Duration{"slowly": 20 * ms, "as fast as chrony": 83 * ms}, func(t *testing.T, rate time.Duration) {
		for seed := range uint64(10) {
			f, right := startWith(t, inRegions(t, scenario.Options{Seed: seed, Day: scenario.Lossy}, 5, 5, 5), sim.Options{Unfed: true, Unchecked: true}), span(0, 10)
			f.until(f.Open(4) + time.Duration(seed)*time.Second)
			f.runAway(span(10, 15), rate, func() {
				if a := f.Answer(0, f.At(f.Now()-f.Deadline(0))); a.Total == nil || a.Total.Counted < len(right) {
					t.Fatalf("fleet %d: #0 says %+v", seed, a)
				}
				if m := slices.IndexFunc(right, func(m int) bool { return f.shows(m, node.ProblemClock) }); m >= 0 {
					t.Fatalf("fleet %d: #%d reports %v", seed, m, f.Status(m).Problems)
				}
			})
		}
	})
}

func TestAClockThatRunsAheadLosesNoConfirmedWrite(t *testing.T) {
	t.Parallel()
	const off = 5
	f := startWith(t, inRegions(t, ordinary, 6), sim.Options{Unfed: true, Unchecked: true})
	f.until(f.midway(3))
	f.wantWritesThroughARunaway([]int{off}, 83*ms)
}

func TestClocksThatAllRunAheadLoseNoConfirmedWrite(t *testing.T) {
	t.Parallel()
	for seed := range uint64(10) {
		f := startWith(t, inRegions(t, scenario.Options{Seed: seed}, 6), sim.Options{Unfed: true, Unchecked: true})
		f.until(f.Open(4) + time.Duration(seed)*time.Second)
		f.wantWritesThroughARunaway(f.all, 60*ms)
	}
}

// wantWritesThroughARunaway writes to the last machine while some clocks run ahead, and demands that each epoch with a confirmed write is whole.
func (f *fleet) wantWritesThroughARunaway(machines []int, rate time.Duration) {
	confirmed := map[int64]bool{}
	f.runAway(machines, rate, func() {
		if r, err := f.Write(len(f.all)-1, &summary.Batch{Counters: map[string]uint64{"requests": 1}}); err == nil && r.Counted {
			confirmed[r.Epoch-f.Base()] = true
		}
	})
	for epoch := range int64(12) {
		if a := f.Answer(0, epoch); confirmed[epoch] && (a.Total == nil || a.Total.Counted != len(f.all)) {
			f.t.Errorf("epoch %d has a confirmed write, and its answer is %+v", epoch, a)
		}
	}
}

// By the numbers that are expected, the regions that have not moved would be the majority.
func TestNodesThatAreDownOutvoteNoClock(t *testing.T) {
	t.Parallel()
	f, moved := unfed(t, 7, 5, 5), span(0, 7)
	f.until(f.midway(2))
	crash(f, slices.Concat(span(8, 12), span(14, 17)))
	f.creep(moved, 660*ms)
	for f.Now() < f.Close(16) {
		f.until(f.Now() + time.Second)
		if m := slices.IndexFunc(moved, func(m int) bool { return f.shows(m, node.ProblemClock) }); m >= 0 {
			t.Fatalf("#%d reports %v", m, f.Status(m).Problems)
		}
	}
}

// No sample of a node's contacts tells 54 of 120 from 66. The side that has fewer sits out, whichever has moved.
func TestANearlyEvenSplitOfScatteredClocksPutsOutTheSmallerSide(t *testing.T) {
	testtool.Long(t)
	each(t, map[string]int{"the smaller side moves": 9, "the larger side moves": 11}, func(t *testing.T, inTwenty int) {
		within(t, map[string]time.Duration{"ahead": 660 * ms, "behind": -660 * ms}, func(t *testing.T, by time.Duration) {
			f := unfed(t, 60, 60)
			fewer := slices.DeleteFunc(slices.Clone(f.all), func(m int) bool { return m%20 >= inTwenty })
			most := without(f.all, fewer...)
			f.creep(fewer, by)
			if len(fewer) > len(most) {
				fewer, most = most, fewer
			}
			confirmed := map[int64]int64{}
			for ; f.Now() < f.Close(12); f.until(f.Now() + time.Second) {
				for _, m := range fewer {
					if r := f.request(m, 1); r.Counted {
						confirmed[r.Epoch-f.Base()]++
					}
				}
			}
			f.until(f.Deadline(12) + time.Second) // Their clocks may be behind.
			f.want(12, most, len(most), len(f.all))
			f.wantNoComplaints(most)
			for epoch, writes := range confirmed {
				if m := f.final(epoch, most).Total.Summary().Metric(summary.Counter, "requests"); m == nil || m.Total().Int64() != writes {
					t.Errorf("epoch %d lacks some of %d confirmed writes", epoch, writes)
				}
			}
		})
	})
}

func TestGoodClocksAddNothingToATotal(t *testing.T) {
	t.Parallel()
	s := inRegions(t, lossy, 20, 10)
	for i := range s.Nodes {
		s.Nodes[i].Skew = time.Duration(i%3-1) * 40 * ms
	}
	f := start(t, s)
	for epoch := int64(2); epoch <= 5; epoch++ {
		if clocks := f.wantWhole(epoch, f.all).Total.Clocks; clocks != "" {
			t.Errorf("epoch %d counts clocks: %x", epoch, clocks)
		}
	}
}
