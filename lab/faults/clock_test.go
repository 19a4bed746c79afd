package faults

import (
	"cmp"
	"testing"
	"time"

	"peerstat/internal/figures/total"
	"peerstat/internal/protocol/engine"
	"peerstat/internal/protocol/node"
	"peerstat/internal/testtool"
	"peerstat/lab/scenario"
	"peerstat/lab/sim"
)

func TestClocks250msApartAddAtMostHalfASecond(t *testing.T) {
	testtool.Long(t)
	each(t, map[string]func(machine, region int) time.Duration{
		"spread evenly":  func(m, _ int) time.Duration { return time.Duration(m*37%251-125) * ms },
		"two camps":      func(m, _ int) time.Duration { return time.Duration(m%2*250-125) * ms },
		"region, region": func(_, r int) time.Duration { return time.Duration(r%2*250-125) * ms },
	}, func(t *testing.T, skew func(machine, region int) time.Duration) {
		wait := func(skew func(machine, region int) time.Duration) time.Duration {
			s := plan(t, scenario.Options{Nodes: 150, Day: scenario.Lossy})
			for i := range s.Nodes {
				s.Nodes[i].Skew = skew(i, s.Nodes[i].Region)
			}
			f := start(t, s)
			f.until(f.Deadline(7) + time.Second)
			f.wantNoComplaints(f.all)
			return f.check().Wait.P99
		}
		sound, skewed := wait(func(int, int) time.Duration { return 0 }), wait(skew)
		t.Logf("wait %v with true clocks, %v with clocks 250 ms apart", sound, skewed)
		if skewed-sound > 500*ms {
			t.Error("the skew adds over 0.5 s")
		}
	})
}

var wrongClocks = map[string]time.Duration{
	"2 s ahead": 2 * time.Second, "2 s behind": -2 * time.Second,
	"an epoch ahead": 10 * time.Second, "an epoch behind": -10 * time.Second,
	"a day ahead": 24 * time.Hour, "a day behind": -24 * time.Hour,
}

// wantSittingOut checks what a node with a wrong clock says, sets the clock right, and waits for it to be counted.
func (f *fleet) wantSittingOut(off time.Duration, machines ...int) {
	f.t.Helper()
	side := "ahead"
	if off < 0 {
		side = "behind"
	}
	for _, machine := range machines {
		f.wantLogged(machine, node.ProblemClock, side, "NTP")
		if a := f.latest(machine); a.Total != nil || !f.shows(machine, node.ProblemClock) || f.Status(machine).Counted {
			f.t.Errorf("with a wrong clock it says %+v and %+v", a, f.Status(machine))
		}
	}
	f.wantNoComplaints(without(f.all, machines...))
	for _, machine := range machines {
		f.StepClock(machine, -off)
	}
	f.wantWhole(f.At(f.Now())+2, f.all)
	for _, machine := range machines {
		if f.shows(machine, node.ProblemClock) {
			f.t.Errorf("#%d still blames its clock", machine)
		}
	}
}

func TestAClockThatIsWrongFromTheStart(t *testing.T) {
	testtool.Long(t)
	each(t, wrongClocks, func(t *testing.T, off time.Duration) {
		within(t, map[string]int{"an ordinary node": 9, "a seed": 0}, func(t *testing.T, wrong int) {
			s := inRegions(t, lossy, 20, 10)
			s.Nodes[wrong].Skew += off
			f := start(t, s)
			for epoch := int64(2); epoch <= 6; epoch++ {
				f.wantWhole(epoch, without(f.all, wrong))
			}
			f.wantSittingOut(off, wrong)
			f.check()
		})
	})
}

func TestAClockThatJumps(t *testing.T) {
	testtool.Long(t)
	each(t, wrongClocks, func(t *testing.T, off time.Duration) {
		within(t, map[string]time.Duration{"mid-window": -3800 * ms, "at the close": -20 * ms}, func(t *testing.T, at time.Duration) {
			f := start(t, inRegions(t, lossy, 20, 10))
			f.until(f.Close(3) + at)
			f.StepClock(9, off)
			for epoch := int64(3); epoch <= 6; epoch++ {
				f.want(epoch, without(f.all, 9), 29, 30)
			}
			f.wantSittingOut(off, 9)
			f.check()
		})
	})
}

func TestAClockThatDriftsAwaySitsOut(t *testing.T) {
	testtool.Long(t)
	each(t, map[string]time.Duration{"ahead": 50 * ms, "behind": -50 * ms}, func(t *testing.T, step time.Duration) {
		f := start(t, inRegions(t, lossy, 20, 10))
		f.until(f.Open(3))
		// Steps too small for the node to notice, 3 s in all.
		for range 60 {
			f.StepClock(9, step)
			f.until(f.Now() + time.Second)
		}
		f.want(11, without(f.all, 9), 29, 30)
		f.wantSittingOut(60*step, 9)
		f.check()
	})
}

func TestARestartWithTheClockSetBackIsNotCountedTwice(t *testing.T) {
	testtool.Long(t)
	each(t, map[string]time.Duration{"into the last window": 3 * time.Second, "by an epoch": 11 * time.Second, "by a day": 24 * time.Hour},
		func(t *testing.T, back time.Duration) {
			within(t, disks, func(t *testing.T, disk scenario.Disk) {
				f := start(t, inRegions(t, lossy, 20, 10))
				others := without(f.all, 9)
				f.until(f.Close(3) + time.Second)
				f.Kill(9)
				f.StepClock(9, -back)
				f.Start(9, disk)
				f.want(3, others, 30, 30)
				f.want(4, others, 29, 30)
				f.want(5, others, 29, 30)
				f.wantSittingOut(-back, 9)
				f.check()
			})
		})
}

// Wrong clocks that agree with each other, as on one hypervisor, must not form a fleet of their own.
func TestClocksThatGoWrongTogetherSitOut(t *testing.T) {
	testtool.Long(t)
	each(t, wrongClocks, func(t *testing.T, off time.Duration) {
		groups := map[string][]int{"half of a region": span(60, 80), "a whole region": span(100, 120)}
		within(t, groups, func(t *testing.T, wrong []int) {
			within(t, map[string]bool{"running": false, "restarted": true}, func(t *testing.T, restart bool) {
				f := start(t, inRegions(t, lossy, 60, 40, 20))
				f.until(f.midway(3))
				for _, m := range wrong {
					if f.StepClock(m, off); restart {
						f.restart(m, scenario.SameDisk)
					}
				}
				for epoch := int64(3); epoch <= 6; epoch++ {
					f.want(epoch, without(f.all, wrong...), 100, 120)
				}
				f.wantSittingOut(off, wrong...)
				f.check()
			})
		})
	})
}

// A clock that is ahead by less than the age limit of a datagram still hears its peers.
func TestClocksAFewSecondsAheadFindOutAtOnce(t *testing.T) {
	f := start(t, inRegions(t, lossy, 60, 40, 20))
	f.until(f.Close(3) - 3500*ms)
	for _, m := range span(60, 80) {
		f.StepClock(m, 4*time.Second)
	}
	f.until(f.Now() + 2500*ms)
	for _, m := range span(60, 80) {
		if s := f.Status(m); s.Joined || s.ClockOffset < 3*time.Second {
			t.Errorf("#%d has not found out: %+v", m, s)
		}
	}
}

// Clocks that step together while cut off have nobody to contradict them, but each process saw its own step.
func TestClocksThatStepWhileCutOffGiveNoFigures(t *testing.T) {
	testtool.Long(t)
	each(t, wrongClocks, func(t *testing.T, off time.Duration) {
		f := start(t, inRegions(t, lossy, 30, 10))
		rest, side := span(0, 30), span(30, 40)
		f.until(f.midway(3))
		heal := f.Cut(scenario.Regions(1))
		f.want(4, side, 10, 40)
		for _, m := range side {
			f.StepClock(m, off)
		}
		f.want(9, rest, 30, 40)
		for _, m := range side {
			f.wantLogged(m, node.ProblemClock, "stepped")
			if a := f.latest(m); a.Total != nil {
				t.Errorf("#%d answers by a wrong clock: %+v", m, a)
			}
			f.StepClock(m, -off)
		}
		f.want(f.At(f.Now())+2, side, 10, 40)
		heal()
		f.wantWhole(f.At(f.Now())+2, f.all)
		f.check()
	})
}

func TestAFleetWhoseClocksAllStepAnswersAgain(t *testing.T) {
	t.Parallel()
	s := inRegions(t, lossy, 30, 10)
	for i := range s.Nodes {
		s.Nodes[i].Skew -= 2 * time.Second
	}
	f := start(t, s)
	f.until(f.midway(3))
	for _, m := range f.all {
		f.StepClock(m, 2*time.Second)
	}
	f.wantWhole(5, f.all)
	f.Cut(scenario.Regions(1))
	f.want(8, span(30, 40), 10, 40)
}

func TestARefusalAfterAStepBackNamesNoAnsweredEpoch(t *testing.T) {
	t.Parallel()
	f := start(t, inRegions(t, lossy, 20, 10))
	answered := f.wantWhole(4, f.all).Epoch + 1
	f.StepClock(9, -12*time.Second)
	for range 20 {
		f.until(f.Now() + time.Second)
		if a := f.latest(9); a.Total == nil && a.Epoch <= answered {
			t.Fatalf("it had answered up to epoch %d, and now says %+v", answered, a)
		}
	}
}

// A node judges its clock by the few peers that it knows, and those may happen to be the wrong ones.
func TestRightClocksAreNotOutvotedByAMinority(t *testing.T) {
	testtool.Long(t)
	each(t, map[string]bool{"just set right": false, "just restarted": true}, func(t *testing.T, restart bool) {
		f := start(t, inRegions(t, lossy, 100, 80, 60, 50, 40, 30, 20, 20))
		var wrong, fresh []int
		for _, m := range f.all {
			switch {
			case m >= 380 || m%5 == 4:
				wrong = append(wrong, m)
			case m%5 < 2:
				fresh = append(fresh, m)
			}
		}
		f.until(f.midway(3))
		for _, m := range wrong {
			f.StepClock(m, 4*time.Second)
		}
		for _, m := range fresh {
			if !restart {
				f.StepClock(m, 2*time.Second)
			}
		}
		f.until(f.midway(4))
		for _, m := range fresh {
			if restart {
				f.restart(m, scenario.SameDisk)
			} else {
				f.StepClock(m, -2*time.Second)
			}
		}
		for epoch := int64(5); epoch <= 6; epoch++ {
			f.want(epoch, without(f.all, wrong...), 400-len(wrong), 400)
		}
		f.check()
	})
}

// The side has been cut off since its processes started, so no majority has ever vouched for their clocks.
func TestAClockThatStepsBeforeAnyMajorityHasCountedItTakesNoReadings(t *testing.T) {
	testtool.Long(t)
	each(t, wrongClocks, func(t *testing.T, off time.Duration) {
		f := unfed(t, 30, 10)
		side, machine := span(30, 40), span(30, 35)
		f.until(f.midway(7))
		heal := f.Cut(scenario.Regions(1))
		for _, m := range side {
			f.restart(m, scenario.SameDisk)
		}
		f.want(9, side, 10, 40)
		for _, m := range machine {
			f.StepClock(m, off)
		}
		for f.Now() < f.midway(14) {
			f.until(f.Now() + 500*ms)
			for _, m := range machine {
				if r := f.request(m, 1000); r.Counted {
					t.Fatalf("at %v #%d says %+v", f.Now(), m, r)
				}
			}
		}
		for _, m := range machine {
			f.StepClock(m, -off)
		}
		heal()
		f.wantWhole(17, f.all)
	})
}

// NTP often steps a clock just after the boot.
func TestAClockThatIsPutRightJustAfterTheStartIsCounted(t *testing.T) {
	each(t, map[string][]int{"one node": {9}, "most of a new fleet": span(2, 18), "all of it": span(0, 20)}, func(t *testing.T, wrong []int) {
		s := inRegions(t, lossy, 12, 8)
		for _, m := range wrong {
			s.Nodes[m].Skew -= 3 * time.Second
		}
		f := start(t, s)
		f.until(4 * time.Second)
		for _, m := range wrong {
			f.StepClock(m, 3*time.Second)
		}
		f.wantWhole(3, f.all)
	})
}

// No node is in a majority's total, so each has the same cause to ask the time as when every total is late.
func TestLateTotalsCostOneClockCheckAnEpoch(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	const nodes = 60
	hellos := func(lost bool) float64 {
		f := startWith(t, inRegions(t, ordinary, nodes), sim.Options{Configure: func(_ int, cfg *node.Config) {
			factory, begun := cfg.Engine, int64(0)
			cfg.Engine = func(h *engine.Host) engine.Engine {
				included := h.Included
				h.Included = func(t *total.Total) {
					if begun = cmp.Or(begun, t.Epoch); !lost || t.Epoch < begun+2 {
						included(t)
					}
				}
				return factory(h)
			}
		}})
		f.until(f.Deadline(8))
		return f.check().Bytes.Kinds["hello"]
	}
	const helloBytes = 65
	if calm, late := hellos(false), hellos(true); late > calm+1.2*helloBytes {
		t.Errorf("a node sends %.0f bytes of hellos an epoch, and %.0f while it is in no total", calm, late)
	}
}
