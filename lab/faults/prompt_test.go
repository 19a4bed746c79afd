package faults

import (
	"slices"
	"testing"
	"time"

	"peerstat/internal/base/clock"
	"peerstat/internal/protocol/engine"
	"peerstat/internal/protocol/link"
	"peerstat/internal/testtool"
	"peerstat/lab/aim"
	"peerstat/lab/scenario"
)

// lossless returns two regions of 60 nodes with one measured epoch, and a cell outside the root's region, its parents first.
func lossless(t *testing.T, seed uint64) (st stage, cell []int) {
	t.Helper()
	s := inRegions(t, scenario.Options{Seed: seed, Epochs: 1, Loss: new(0.0)}, 60, 60)
	st = stage{s, aim.CastOf(s, s.Warmup)}
	return st, st.Cell(last(st.Region(st.rootless()[0])))
}

// Two late timers in 20 s make a node strained, which on shared hosts half of all nodes are.
func TestAStrainedCellReplacesADeadParentBeforeTheOtherDies(t *testing.T) {
	testtool.Long(t)
	seeds(t, 3, func(seed uint64) {
		st, cell := lossless(t, seed)
		for _, leaf := range cell[2:] {
			for _, timer := range []time.Duration{-10 * time.Second, -5 * time.Second} {
				st.Add(scenario.Freeze(leaf, st.span(timer-10*ms, timer+70*ms))...)
			}
		}
		st.kill(-200*ms, cell[0])
		st.kill(135*ms, cell[1])
		if r := play(t, st.Scenario); r.First.Max > 700*ms {
			t.Errorf("first: %s", r.First)
		}
	})
}

// The cell's leaves find out only when they poll, and by then the root gathers latecomers for over a second at a time.
func TestNodesThatWereOnTimeDoNotWaitForLatecomers(t *testing.T) {
	testtool.Long(t)
	seeds(t, 3, func(seed uint64) {
		st, cell := lossless(t, seed)
		st.kill(-200*ms, cell[2])
		st.kill(100*ms, cell[:2]...)
		for i, m := range st.Region(st.Roots()[0])[20:] {
			st.late(450*ms+time.Duration(i)*60*ms, m)
		}
		if r := play(t, st.Scenario); r.First.Max > 1500*ms {
			t.Errorf("first: %s", r.First)
		}
	})
}

// A leaf that has a total does not know that it lacks a revision, and used to ask only 7 s after the close.
func TestALeafGetsTheRevisionThatABurstOfLossKeptFromIt(t *testing.T) {
	testtool.Long(t)
	seeds(t, 3, func(seed uint64) {
		st, cell := lossless(t, seed)
		st.late(time.Second, last(st.Region(st.Roots()[0])))
		leaf := scenario.Nodes(last(cell))
		st.impair(scenario.Cut(leaf, st.span(900*ms, 4*time.Second)))
		// Few nodes of a large fleet compare their totals with others. Here all do, so those cannot be reached.
		st.impair(scenario.LinkFault{During: st.span(0, 7*time.Second), From: leaf, To: scenario.Nodes(without(span(0, 120), cell[:2]...)...), Loss: 1})
		if r := play(t, st.Scenario); r.Wait.Max > 6*time.Second {
			t.Errorf("wait: %s", r.Wait)
		}
	})
}

// A spoke that searches afresh in every other epoch runs out of datagrams, and is left out of one.
func TestTheSpokesOfAStarKeepTheLinkThatTheyHaveFound(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	s := plan(t, scenario.Options{Nodes: 60, Loss: new(0.0)})
	hub := without(span(0, 60), s.Seeds...)[0]
	s.Links = scenario.Star(scenario.Span{From: s.Calendar().Close(s.Warmup) - 100*ms, To: clock.Never}, scenario.Nodes(hub))
	f := start(t, s)
	f.until(f.midway(1))
	f.keepTraces()
	third, bridged := s.Warmup+2, 0
	f.until(f.Close(third) + time.Second)
	for _, spoke := range f.all {
		if !slices.ContainsFunc(f.traceOf(spoke, third-1).Totals, func(h engine.Held) bool { return h.Giver.Role == engine.Bridge }) || spoke == hub {
			continue
		}
		bridged++
		toHub := func(m engine.Message) bool { return m.Addr == f.addressOf(hub) && m.At < 600*ms }
		if !slices.ContainsFunc(f.traceOf(spoke, third).Messages, toHub) {
			t.Errorf("#%d did not turn to the hub when its search began", spoke)
		}
	}
	if bridged < 10 {
		t.Errorf("only %d spokes needed a bridge", bridged)
	}
}

// The spokes have spent their datagrams by the time that the hub is back, and it used to try each of them once.
func TestAHubThatIsLateFindsEverySpokeThatItKnows(t *testing.T) {
	testtool.Long(t)
	seeds(t, 4, func(seed uint64) {
		const hub = 0 // a seed, so that it has a link to every node
		st := stage{Scenario: inRegions(t, scenario.Options{Seed: seed, Day: scenario.Lossy, Epochs: 1}, 68, 12)}
		st.impair(scenario.Star(st.span(-3*time.Second, time.Hour), scenario.Nodes(hub))...)
		st.Add(scenario.Freeze(hub, st.span(-3*time.Second, 4200*ms))...)
		play(t, st.Scenario)
	})
}

// The region is cut off, so that its leaves have no total when they first poll.
func TestALeafFirstPollsOnlyItsLead(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	st, cell := lossless(t, 0)
	st.impair(scenario.Cut(scenario.Nodes(st.Region(cell[0])...), st.span(-100*ms, 2*time.Second)))
	f := start(t, st.Scenario)
	f.until(f.midway(1))
	f.keepTraces()
	f.until(f.Close(st.Warmup) + 950*ms)
	var polled []engine.Role
	for _, m := range f.traceOf(last(cell), st.Warmup).Messages {
		if m.Kind == link.KindState {
			polled = append(polled, m.Role)
		}
	}
	if !slices.Equal(polled, []engine.Role{engine.Parent}) {
		t.Errorf("it polled %v", polled)
	}
}
