package faults

import (
	"slices"
	"strings"
	"testing"
	"time"

	"peerstat/internal/base/clock"
	"peerstat/internal/protocol/engine"
	"peerstat/internal/protocol/node"
	"peerstat/internal/testtool"
	"peerstat/internal/testtool/known"
	"peerstat/lab/aim"
	"peerstat/lab/check"
	"peerstat/lab/scenario"
	"peerstat/lab/sim"
)

// inDraws plays a schedule with one draw of its losses after another, until one fails.
func inDraws(draws uint64, schedule func() *scenario.Scenario) func(*testing.T) {
	return untilOneFails(draws, func(t *testing.T, draw uint64) {
		s := schedule()
		s.Luck = draw
		play(t, s)
	})
}

// A node starts at a new address inside a star, whose hub is one of its saved contacts and no seed.
func TestARestartedNodeFindsTheOneContactThatItReaches(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	const moved = 45
	for draw := range uint64(12) {
		s := inRegions(t, scenario.Options{Day: scenario.Lossy, Seed: draw}, 16, 16, 14)
		successor := s.AddSpare(moved, 2)
		f := startWith(t, s, sim.Options{Unchecked: true})
		f.until(f.Close(7) - 100*ms) // It has saved all its contacts.
		contacts := slices.DeleteFunc(f.Contacts(moved), func(m int32) bool { return slices.Contains(s.Seeds, int(m)) })
		hub, others := int(contacts[int(draw)*len(contacts)/12]), without(f.all, moved)
		f.Kill(moved)
		f.Impair(scenario.LinkFault{From: scenario.Nodes(successor), To: scenario.Nodes(without(others, hub)...), Loss: 1})
		f.Do(scenario.Event{Action: scenario.Start, Node: successor, Disk: scenario.SameDisk, DiskOf: moved})
		f.wantWhole(8, append(others, successor))
	}
}

// The root's region turns slow just after the close, and a node that was paused is back 4.8 s after it.
func TestALatecomerIsCountedThoughOthersRevisedASlowRootsTotal(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	known.Bug(t, "A latecomer can be left out when the root's region turns slow", `promise 3`, inDraws(20, func() *scenario.Scenario {
		s := aim.Mixed(9100897)
		s.Thorough = true
		return s
	}))
}

// One node reaches the fleet only over a slow link, while others leave, crash and turn 2 s slower.
func TestNodesThatEndOnOneTotalExpectTheSameCount(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	inDraws(10, func() *scenario.Scenario {
		s := aim.Mixed(930559)
		s.Thorough = true
		return s
	})(t)
}

// fourOnSlowLinks has one node that reaches only one other, and takes the slowness for a queue. Its headline finds that link at 7 s.
func fourOnSlowLinks(fleet uint64) *scenario.Scenario {
	s := aim.Mixed(9220173)
	s.Seed, s.Thorough = s.Seed+fleet*7919, true
	return s
}

// In fourOnSlowLinks, the node that reaches only one other, and the epoch in which it does.
const oneLinkNode, oneLinkEpoch = 1, 3

// A series shard that borrows nothing is late far more often than short, so the test also counts the late ones.
func TestASeriesShardTakesTheWayOutThatItsHeadlineFound(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	var bridged, late int
	for fleet := range uint64(20) {
		s := fourOnSlowLinks(fleet)
		addSeries(t, s)
		f := start(t, s)
		f.until(f.midway(1))
		for _, m := range f.all {
			f.With(m, func(n *node.Node, _ clock.Time) { n.KeepTraces() })
		}
		if at, ok := f.untilHeadlineIsBridged(); ok {
			f.until(at + 2*time.Second) // a round trip of 1.2 s, and another try
			bridged++
			if !slices.ContainsFunc(f.traceOf(oneLinkNode, oneLinkEpoch).SeriesShards, f.hasMost) {
				late++
			}
		}
		f.until(s.End())
		f.check()
	}
	t.Logf("%d headlines got a majority's total over a bridge, and %d of their series shards had none 2 s later", bridged, late)
	if bridged == 0 || 4*late > bridged {
		t.Error("want some such headlines, and at most a quarter of their series shards late")
	}
}

func (f *fleet) traceOf(machine int, epoch int64) (trace engine.Trace) {
	f.With(machine, func(n *node.Node, now clock.Time) { trace, _ = n.Trace(now, f.Base()+epoch) })
	return trace
}

func (f *fleet) hasMost(h engine.Held) bool { return 2*h.Counted > len(f.all) }

// untilHeadlineIsBridged runs until a bridge has given the node with one link a majority's total, or for an epoch after the close.
func (f *fleet) untilHeadlineIsBridged() (at time.Duration, ok bool) {
	bridged := func(h engine.Held) bool { return h.Giver.Role == engine.Bridge && f.hasMost(h) }
	for at = f.Open(oneLinkEpoch + 1); at < f.Open(oneLinkEpoch+2); at += 100 * ms {
		if f.until(at); slices.ContainsFunc(f.traceOf(oneLinkNode, oneLinkEpoch).Totals, bridged) {
			return at, true
		}
	}
	return 0, false
}

// Where that node makes the headline itself, its series shard can only guess the way out. See journal/bugs/a-maker-with-no-way-out.md.
func TestTheSeriesShardOfAHeadlinesMakerFindsItsOneLink(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	endShort := []uint64{13, 19} // the fleets in which it was found
	known.Bug(t, "Labelled metrics can end short while every link is slow", `ends on series that lack `, untilOneFails(1000, func(t *testing.T, luck uint64) {
		s := fourOnSlowLinks(endShort[luck%2])
		s.Luck = luck
		addSeries(t, s)
		f := start(t, s)
		f.until(s.End())
		report := f.Check()
		if report.Answers == 0 {
			known.Errorf(t, "the checker saw no answers")
		}
		for _, v := range report.Violations {
			if v.Rule == check.Convergence && v.Epoch == 3 && v.Times == 1 && strings.Contains(v.Example, "ends on series that lack ") {
				t.Error(v)
			} else {
				known.Errorf(t, "%v", v)
			}
		}
	}))
}

// A node wakes 9.6 s after the close, in a region that reaches the fleet over two slow links.
// It closes its series shards only after their totals have come, and a revision for it would not reach every reader.
func TestAVeryLateRevisionOfASeriesShardReachesEveryReader(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	for draw := range uint64(3) {
		s := scenario.Shaped(9230429)
		s.Seed, s.Thorough = s.Seed+draw*7919, true
		playWithSeries(t, s)
	}
}

// A quarter of the nodes are back just before the last call, so their parts come late in every series shard.
func TestSeriesShardsAreWholeWhereEveryLinkIsSlow(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	known.Bug(t, "Labelled metrics can end short while every link is slow", `promise 3.* (ends on series|has none by the deadline)`, untilOneFails(150, func(t *testing.T, seed uint64) {
		st := stage{Scenario: inRegions(t, scenario.Options{Seed: seed, Day: scenario.Lossy, Epochs: 1}, slices.Repeat([]int{2}, 16)...)}
		st.impair(scenario.LinkFault{During: st.span(-9*time.Second, time.Hour), From: scenario.Everyone(), To: scenario.Everyone(), Delay: 450 * ms, Jitter: 150 * ms})
		st.late(4900*ms, every(4, span(0, 32))...)
		playWithSeries(t, st.Scenario)
	}))
}

// A node restarts 10 s after a close, behind slow links. It gets that epoch's headline, and of its series shard has only a total of no node.
func TestASeriesShardOfNoNodeIsNotReadAsAnEpochsLabelledMetrics(t *testing.T) {
	t.Parallel()
	s := scenario.Slowed(9345119)
	s.Thorough = true
	playWithSeries(t, s)
}

// 59 nodes with epochs of 4 s share one core, and nearly all of them crash and return.
func TestWindowsAreReadTwoMinutesAfterCrashesOnASaturatedHost(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	known.Bug(t, "Windows can be unreadable on hosts that stay saturated", `two minutes after the last fault.* has no window`, untilOneFails(10, func(t *testing.T, draw uint64) {
		s := scenario.Settling(3100721)
		s.Luck = draw
		f := start(t, s)
		f.until(s.End())
		f.checkExpecting(check.Heals)
	}))
}
