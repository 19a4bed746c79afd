package own_test

import (
	"fmt"
	"strings"
	"testing"

	"peerstat/internal/base/disk/disktest"
	"peerstat/internal/protocol/own"
)

func TestEveryFeedersLongestPositionOutlastsAStopAndAnEmptyDisk(t *testing.T) {
	h, position := newHost(t), strings.Repeat("p", own.MaxPosition)
	id := func(i int) string { return fmt.Sprintf("%0*d", own.MaxFeederID, i) }
	for i := range own.MaxFeeders {
		h.write(count(1), own.Feeder{ID: id(i), Sequence: 1, Position: position})
	}
	h.stopping = true
	h.settle()
	h.disk, h.stopping = new(disktest.Disk), false
	h.start(false)
	h.check(nil)
	for i := range own.MaxFeeders {
		if h.book.Latest(id(i)).Position != position {
			t.Fatalf("feeder %d has no position", i)
		}
	}
}
