package own_test

import (
	"testing"

	"peerstat/internal/base/disk/disktest"
	"peerstat/internal/protocol/own"
)

// Each row of dated writes has a boot of its own.
func TestRowsOfDatedWritesLeaveNoEndingsToSort(t *testing.T) {
	const rows = 50
	h := newHost(t)
	for range rows {
		h.book.LogLate(h.epoch-12, h.encoded(count(1), own.Feeder{}))
		h.settle()
	}
	h.disk = new(disktest.Disk)
	h.start(false)
	if h.check(nil); h.total() != rows || h.book.Endings() > 1 {
		t.Errorf("one process has left %d writes of %d, and %d endings", h.total(), rows, h.book.Endings())
	}
}
