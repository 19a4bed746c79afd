package own_test

import (
	"testing"

	"peerstat/internal/base/disk/disktest"
	"peerstat/internal/base/ident"
	"peerstat/internal/figures/summary"
	"peerstat/internal/protocol/settle"
	"peerstat/internal/protocol/settle/body"
	"peerstat/internal/testtool"
)

// Neither that release's rows nor its roster say which process has ended.
func TestAPredecessorOfTheLastReleaseIsAwaitedOnlyIfItDidNotStop(t *testing.T) {
	for _, stopped := range []bool{false, true} {
		h, id := newHost(t), ident.Of("r", "a")
		leaf := new(summary.Readings).Freeze(summary.Origin{ID: id, Name: "a", Epoch: h.epoch, Stopping: stopped})
		last := settle.Row{Key: settle.OwnKey(id, 77, epochs, h.epoch), Weight: 1, Body: body.Counted(leaf, body.Place{Region: "r", Expected: 1}).Bytes()}
		var err error
		last.Body, err = body.Figures{Epochs: epochs}.Best([]settle.Row{last}, nil) // as its replica gives it
		testtool.Must(t, err)
		h.ran, h.disk = h.epoch, new(disktest.Disk)
		h.start(false)
		h.book.Watch(func(_ settle.Query, done func([]settle.Row, error)) { done([]settle.Row{last}, nil) })
		if h.book.Awaits() == stopped {
			t.Errorf("stopped: %v, and awaited: %[1]v", stopped)
		}
	}
}
