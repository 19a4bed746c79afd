package faults

import (
	"testing"
	"time"

	"peerstat/internal/base/clock"
	"peerstat/internal/protocol/node"
)

// The fleet lives through an epoch for the second time. Its final headline stays, and so must the series beside it.
func TestAFinalAnswerKeepsItsSeriesWhenAllClocksStepBack(t *testing.T) {
	each(t, map[string]int{"a lone node": 1, "a fleet": 6}, func(t *testing.T, nodes int) {
		const epoch, routes, step = 3, 600, 35 * time.Second
		f := unfed(t, nodes)
		f.until(f.midway(epoch))
		for _, m := range f.all {
			f.writeRoutes(m, routes)
		}
		f.wantWhole(epoch, f.all)
		for _, m := range f.all {
			f.StepClock(m, -step)
		}
		f.until(f.midway(epoch) + step)
		for _, m := range f.all {
			f.request(m, 1)
		}
		f.until(f.Close(epoch) + step + 5*time.Second)
		for _, m := range f.all {
			f.With(m, func(n *node.Node, now clock.Time) {
				n.Read(now, node.Ask{Epoch: new(f.Base() + epoch)}, func(r node.Result, _ error) {
					if sum, _ := hitsIn(r.Figures); r.Total != nil && sum != routes*nodes {
						t.Errorf("#%d had a final answer of %d hits, and now says %s, final %t, with %d", m, routes*nodes, r.Status, r.Final, sum)
					}
				})
			})
		}
		f.until(f.Now() + 15*time.Second)
	})
}

func TestNoWriteIsConfirmedForAnEpochThatIsFinal(t *testing.T) {
	each(t, map[string]int{"a lone node": 1, "a fleet": 6}, func(t *testing.T, nodes int) {
		const epoch, step = 3, 35 * time.Second
		f := unfed(t, nodes)
		f.until(f.midway(epoch))
		f.confirm(f.all)
		f.wantWhole(epoch, f.all)
		for _, m := range f.all {
			f.StepClock(m, -step)
		}
		f.until(f.midway(epoch) + step)
		for _, m := range f.all {
			if r := f.request(m, 1); r.Counted || r.Epoch != f.Base()+epoch {
				t.Errorf("#%d says %+v", m, r)
			}
		}
		f.until(f.midway(epoch+4) + step)
		f.confirm(f.all)
	})
}

// The epoch has closed and has its answer, but its deadline has not come.
func TestAClosedEpochKeepsItsWritesWhenAllClocksStepBack(t *testing.T) {
	each(t, map[string]int{"a lone node": 1, "a fleet": 4}, func(t *testing.T, nodes int) {
		const epoch, step = 3, 14 * time.Second
		f := unfed(t, nodes)
		f.until(f.midway(epoch))
		f.confirm(f.all)
		f.until(f.Close(epoch) + time.Second)
		first := f.latest(0)
		if first.Epoch != f.Base()+epoch || first.Total == nil || first.Final {
			t.Fatalf("before the step the answer is %+v", first)
		}
		for _, m := range f.all {
			f.StepClock(m, -step)
		}
		f.until(f.midway(epoch) + step)
		for _, m := range f.all {
			if r := f.request(m, 1); r.Counted || r.Epoch != first.Epoch {
				t.Errorf("#%d says %+v", m, r)
			}
		}
		f.until(f.midway(epoch+3) + step)
		for _, m := range f.all {
			f.With(m, func(n *node.Node, now clock.Time) {
				if a := n.Answer(now, first.Epoch); !a.Final || a.Total == nil || a.Total.Digest != first.Total.Digest {
					t.Errorf("#%d has another answer: %+v", m, a)
				}
			})
		}
		f.confirm(f.all)
	})
}

// A revision may yet come, and the node takes it if its clock is right again by then.
func TestAStepBackMakesNoAnswerFinalBeforeItsDeadline(t *testing.T) {
	each(t, map[string]bool{"for good": false, "and forward again": true}, func(t *testing.T, returns bool) {
		const epoch, step, stepped, late = 3, 14 * time.Second, 2, 4
		f := unfed(t, 5)
		f.until(f.Close(epoch) - time.Second)
		f.Pause(late)
		f.until(f.Close(epoch) + 3*time.Second)
		if a := f.Answer(stepped, epoch); a.Total == nil || a.Total.Counted != 4 {
			t.Fatalf("before the step the answer is %+v", a)
		}
		f.StepClock(stepped, -step)
		f.until(f.Now() + time.Second)
		if a := f.Answer(stepped, epoch); a.Total == nil || a.Final {
			t.Errorf("after the step the answer is %+v", a)
		}
		if returns {
			f.StepClock(stepped, step)
		}
		f.until(f.Now() + time.Second)
		f.Resume(late)
		f.until(f.Deadline(epoch) + 500*ms)
		if a, peers := f.Answer(stepped, epoch), f.Answer(0, epoch); !a.Final || a.Total == nil || returns && a.Total.Digest != peers.Total.Digest {
			t.Errorf("at the deadline the answer is %+v, and its peers' %+v", a, peers)
		}
	})
}
