package faults

import (
	"testing"

	"peerstat/internal/testtool/known"
	"peerstat/lab/scenario"
)

func TestANodeThatTakesLostSlowLinksForAQueueIsCountedInEveryDraw(t *testing.T) {
	t.Parallel()
	known.Bug(t, "A node whose slow links are then cut can be left out", "promise 3", untilOneFails(120, func(t *testing.T, draw uint64) {
		s := scenario.BrokenLinks(14575398)
		s.Seed, s.Epochs = s.Seed+35+draw, 2
		play(t, s)
	}))
}

// Some links turn slow 6 s before a close, and a region's are cut 4 s later. So no reply shows that there is no queue.
func TestANodeThatTakesLostSlowLinksForAQueueIsCounted(t *testing.T) {
	t.Parallel()
	for _, losses := range []uint64{0, 11, 26, 34} {
		s := scenario.BrokenLinks(14575398)
		s.Seed, s.Epochs = s.Seed+losses, 2
		play(t, s)
	}
}
