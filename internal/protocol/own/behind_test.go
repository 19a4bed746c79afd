package own_test

import (
	"fmt"
	"testing"
	"time"

	"peerstat/internal/base/disk/disktest"
	"peerstat/internal/protocol/own"
	"peerstat/internal/protocol/settle"
)

// The predecessor has run for five minutes, and its last row is not with the replicas.
func TestHowLongAProcessWaitsForItsPredecessorsLastRow(t *testing.T) {
	const epochsRun, unknown = 30, -1
	for name, c := range map[string]struct {
		// rosterLacks is how many of its last epochs the roster does not know of.
		rosterLacks      int64
		away, joinsAfter time.Duration
		want             time.Duration
	}{
		"the replicas have every epoch":   {want: settle.ReturnsIn},
		"the node is slow to join":        {joinsAfter: 19 * time.Second, want: settle.ReturnsIn},
		"it starts inside a cut":          {joinsAfter: 3 * time.Minute, rosterLacks: unknown, want: 2 * time.Minute},
		"the roster is behind the rows":   {rosterLacks: epochsRun, want: 2 * time.Minute},
		"the roster has lost the name":    {rosterLacks: unknown, want: 2 * time.Minute},
		"the crash was an hour ago":       {away: time.Hour},
		"the name has aged out meanwhile": {away: time.Hour, rosterLacks: unknown}, // The first read dates it, and that of older rows follows at once.
	} {
		h := newHost(t)
		for sequence := range uint64(epochsRun) {
			h.write(count(1), own.Feeder{ID: "f", Sequence: sequence + 1})
			h.settle()
		}
		if c.rosterLacks != unknown {
			h.counted = h.epoch - 1 - c.rosterLacks
		}
		h.disk, h.epoch = new(disktest.Disk), h.epoch+int64(c.away/epochs.Length)
		h.start(false)
		h.now.Wall, h.now.Mono = epochs.Open(h.epoch)+c.joinsAfter, h.now.Mono+c.joinsAfter
		joined := h.now.Mono
		for h.check(nil); h.book.Checking(); h.check(nil) {
			h.now.Wall, h.now.Mono = h.now.Wall+time.Second, h.now.Mono+time.Second
		}
		if waited := h.now.Mono - joined; waited != c.want {
			t.Errorf("%s: it waits %v, want %v", name, waited, c.want)
		}
	}
}

// Each run of a short command is a feeder of its own.
func TestPassingFeedersDoNotCrowdOutAPosition(t *testing.T) {
	h := newHost(t)
	h.write(count(1), own.Feeder{ID: "f", Sequence: 1, Position: "here"})
	for i := range 2 * own.MaxFeeders {
		h.write(count(1), own.Feeder{ID: fmt.Sprint(i), Sequence: 1})
	}
	if h.start(false); h.book.Latest("f").Position != "here" {
		t.Errorf("the latest is %+v", h.book.Latest("f"))
	}
	h.write(count(1), own.Feeder{ID: "f", Sequence: 2})
	for i := range 2 * own.MaxFeeders {
		h.write(count(1), own.Feeder{ID: fmt.Sprint("p", i), Sequence: 1, Position: "there"})
	}
	h.expectSeen(2, true, false)
}
