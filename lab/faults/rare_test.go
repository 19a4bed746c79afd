package faults

import (
	"testing"

	"peerstat/internal/testtool/known"
	"peerstat/lab/aim"
	"peerstat/lab/scenario"
)

// inDraws plays a schedule with one draw of its losses after another, until one fails.
func inDraws(draws uint64, schedule func() *scenario.Scenario) func(*testing.T) {
	return untilOneFails(draws, func(t *testing.T, draw uint64) {
		s := schedule()
		s.Seed += draw * 7919
		play(t, s)
	})
}

// A node starts at a new address inside a star, whose hub is one of its saved contacts and no seed.
func TestARestartedNodeFindsTheOneContactThatItReaches(t *testing.T) {
	t.Parallel()
	known.Bug(t, "A restarted node that reaches only one contact can be slow to find it", `omits #46 `, inDraws(40, func() *scenario.Scenario {
		return scenario.Shaped(9130406)
	}))
}

// The root's region turns slow just after the close, and a node that was paused is back 4.8 s after it.
func TestALatecomerIsCountedThoughOthersRevisedASlowRootsTotal(t *testing.T) {
	t.Parallel()
	known.Bug(t, "A latecomer can be left out when the root's region turns slow", `promise 3`, inDraws(100, func() *scenario.Scenario {
		s := aim.Mixed(9100897)
		s.Thorough = true
		return s
	}))
}

// Of four nodes on slow links one reaches only one other, and takes the slowness for a queue. Its headline finds that link at 7 s.
func TestAStripeTakesTheWayOutThatItsHeadlineFound(t *testing.T) {
	t.Parallel()
	for draw := range uint64(20) {
		s := aim.Mixed(9220173)
		s.Seed, s.Thorough = s.Seed+draw*7919, true
		playWithSeries(t, s)
	}
}
