package faults

import (
	"reflect"
	"testing"
	"time"

	"peerstat/internal/base/clock"
	"peerstat/internal/figures/total"
	"peerstat/internal/protocol/engine"
	"peerstat/internal/protocol/node"
	"peerstat/internal/testtool"
	"peerstat/lab/scenario"
	"peerstat/lab/sim"
)

// A minute into a cut, no node of the side is vouched for, and the nodes of the stepped machine agree with each other.
func TestAClockThatStepsWithNoMajorityToContradictItTakesNoReadings(t *testing.T) {
	testtool.Long(t)
	each(t, wrongClocks, func(t *testing.T, off time.Duration) {
		f := unfed(t, 30, 10)
		side, machine := span(30, 40), span(30, 35)
		f.until(f.midway(3))
		f.Cut(scenario.Regions(1))
		f.until(f.Open(9) + time.Second)
		for _, m := range machine {
			f.StepClock(m, off)
		}
		for f.Now() < f.midway(11) {
			f.until(f.Now() + 500*ms)
			for _, m := range machine {
				if r := f.request(m, 1000); r.Counted || f.Status(m).Counted {
					t.Fatalf("at %v #%d says %+v", f.Now(), m, r)
				}
			}
		}
		for _, m := range machine {
			f.StepClock(m, -off)
		}
		f.until(f.midway(14))
		f.confirm(side)
		f.wantRequests(f.want(14, side, 10, 40), 10, 0)
	})
}

func TestAWriteThatAStepBackForgetsLeavesItsNodeIncomplete(t *testing.T) {
	t.Parallel()
	f := unfed(t, 1)
	f.until(f.Open(4) + 200*ms)
	f.confirm(f.all)
	f.StepClock(0, -3*time.Second)
	f.until(f.midway(4) + 3*time.Second)
	f.confirm(f.all)
	f.until(f.Deadline(4) + 4*time.Second)
	f.wantRequests(f.wantWhole(4, f.all), 1, 1)
}

// withoutAnswer returns an engine that keeps some epochs' totals from its node.
func withoutAnswer(factory engine.Factory, lost func(epoch int64) bool) engine.Factory {
	return func(h *engine.Host) engine.Engine {
		publish := h.Publish
		h.Publish = func(t *total.Total) {
			if !lost(t.Epoch) {
				publish(t)
			}
		}
		return factory(h)
	}
}

func stepAndBack(f *fleet, by time.Duration) {
	f.StepClock(9, by)
	f.until(f.Now() + 2*time.Second)
	f.StepClock(9, -by)
}

// upsets make node 9 sit out for a while, and so forget which epochs it took part in.
var upsets = map[string]func(f *fleet, twin int){
	"a step ahead": func(f *fleet, _ int) { stepAndBack(f, 4*time.Second) },
	"a step back":  func(f *fleet, _ int) { stepAndBack(f, -time.Hour) },
	"an older clone": func(f *fleet, twin int) {
		f.StepClock(twin, -time.Hour)
		f.Start(twin, scenario.EmptyDisk)
		f.StepClock(twin, time.Hour)
	},
}

// A pause leaves a node without an answer, which it may fetch later. So it must not call its refusal final meanwhile.
func TestWhatAPausedNodeCallsFinalStaysFinal(t *testing.T) {
	each(t, upsets, func(t *testing.T, fault func(f *fleet, twin int)) {
		within(t, map[string]int64{"refilled before it": 6, "refilled after it": 9}, func(t *testing.T, refillFrom int64) {
			s := inRegions(t, lossy, 10)
			twin := s.AddSpare(9, 0)
			f := start(t, s)
			f.until(f.midway(3))
			f.Pause(9)
			f.until(f.Deadline(3) + time.Second)
			f.Resume(9)
			var final node.Answer
			watchUntil := func(end time.Duration) {
				for ; f.Now() < end; f.until(f.Now() + 100*ms) {
					a := f.Answer(9, 3)
					if final.Final && !reflect.DeepEqual(a, final) {
						t.Fatalf("at %v it says %+v after %+v", f.Now(), a, final)
					}
					final = a
				}
			}
			for epoch := int64(6); epoch < 12; epoch++ {
				watchUntil(f.midway(epoch))
				if epoch >= refillFrom {
					f.With(9, func(n *node.Node, now clock.Time) { n.Refill(now, func() {}) })
				}
				if epoch == 7 {
					fault(f, twin)
				}
			}
			if !final.Final {
				t.Errorf("it ends on %+v", final)
			}
		})
	})
}

// A running node that is cut off makes a total of its own, so to be left with none its engine must keep that back.
func TestAFinalRefusalStaysFinal(t *testing.T) {
	each(t, upsets, func(t *testing.T, fault func(f *fleet, twin int)) {
		s := inRegions(t, lossy, 10)
		twin := s.AddSpare(9, 0)
		var f *fleet
		f = startWith(t, s, sim.Options{Configure: func(m int, cfg *node.Config) {
			if m == 9 {
				cfg.Engine = withoutAnswer(cfg.Engine, func(epoch int64) bool { return epoch == f.Base()+3 })
			}
		}})
		for epoch := int64(6); epoch < 12; epoch++ {
			f.until(f.midway(epoch))
			f.With(9, func(n *node.Node, now clock.Time) { n.Refill(now, func() {}) })
			if a := f.Answer(9, 3); a.Total != nil || !a.Final {
				t.Fatalf("in epoch %d it says %+v", epoch, a)
			}
			if epoch == 7 {
				fault(f, twin)
			}
		}
	})
}

// Most of the fleet has crashed. Two nodes on one machine start with its wrong clock, and may confirm it to each other.
func TestAClockThatIsSetRightNeedsNoMajorityToJoinNodesThatKeptTheTime(t *testing.T) {
	each(t, map[string][]int{"one node": {3}, "two that agree": {3, 4}}, func(t *testing.T, machine []int) {
		within(t, map[string]time.Duration{"behind": -24 * time.Hour, "ahead": time.Hour}, func(t *testing.T, off time.Duration) {
			f := unfed(t, 12)
			f.until(f.midway(8))
			crash(f, span(3, 12))
			f.until(f.midway(14))
			for _, m := range machine {
				f.StepClock(m, off)
				f.Start(m, scenario.SameDisk)
			}
			f.until(f.midway(16))
			for _, m := range machine {
				f.StepClock(m, -off)
			}
			running := append(span(0, 3), machine...)
			f.want(19, running, len(running), 12)
		})
	})
}
