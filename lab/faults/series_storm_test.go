package faults

import (
	"testing"
	"time"

	"peerstat/internal/testtool/known"
	"peerstat/lab/scenario"
)

// Trouble may change whom a node sends to, but hardly how much.
func TestManyStripesRaiseNoStormWhenTheTreeFails(t *testing.T) {
	t.Parallel()
	known.Bug(t, "Many stripes send a storm of datagrams when no parent will do", `datagrams over slow links`, func(t *testing.T) {
		l := startStriped(t, smallStripes, lossy, 16, 9, 5)
		l.after(4, -time.Second)
		l.slowAll(scenario.LinkFault{Delay: scenario.SlowLink})
		l.after(5, 0)
		traffic := l.Record().Traffic
		if calm, slow := traffic[4].Datagrams, traffic[5].Datagrams; slow > 5*calm {
			t.Errorf("an epoch took %d datagrams over slow links, and %d before", slow, calm)
		}
	})
}
