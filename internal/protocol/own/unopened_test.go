package own_test

import (
	"errors"
	"strings"
	"testing"
	"time"

	"peerstat/internal/base/disk"
	"peerstat/internal/base/disk/disktest"
	"peerstat/internal/base/ident"
	"peerstat/internal/protocol/own"
	"peerstat/internal/protocol/settle/body"
	"peerstat/internal/testtool"
)

var errUnreadable = errors.New("too many open files")

type faultyDir struct {
	disk.Dir
	host *host
}

func (d faultyDir) Read(name string) ([]byte, error) {
	if d.host.unreadable != "" && strings.HasSuffix(name, d.host.unreadable) {
		return nil, errUnreadable
	}
	return d.Dir.Read(name)
}

func (d faultyDir) Append(name string, data []byte) error {
	if d.host.refusesAppends {
		return errFull
	}
	return d.Dir.Append(name, data)
}

// covers reports whether the replicas' rows say that the node owes nothing for an epoch.
func (h *host) covers(epoch int64) bool {
	for _, r := range h.kept {
		b, err := body.Decode(r.Body)
		if testtool.Must(h.t, err); b.Covers(epoch).Has(ident.Of(h.region, h.name)) {
			return true
		}
	}
	return false
}

// crashIntoUnreadableEntries returns the epoch of a write that only those have. The next process starts so many epochs later.
func crashIntoUnreadableEntries(t *testing.T, later int64) (h *host, epoch int64) {
	h = newHost(t)
	h.check(nil)
	h.write(count(1), own.Feeder{ID: "f", Sequence: 1, Position: "old"})
	for range 7 {
		h.settle()
	}
	h.write(count(10), own.Feeder{ID: "f", Sequence: 2, Position: "new"})
	epoch, h.unreadable = h.epoch, ".log"
	h.epoch += later - 1
	h.start(false)
	h.check(nil)
	return h, epoch
}

func TestEntriesThatAStartCannotReadKeepTheirEpochOpenUntilItCan(t *testing.T) {
	for later := range int64(3) {
		h, epoch := crashIntoUnreadableEntries(t, later)
		for range 4 {
			h.settle()
		}
		if h.covers(epoch) || !h.book.Checking() {
			t.Errorf("%d epochs later: the epoch is covered (%v), or named writes go on", later, h.covers(epoch))
		}
		h.unreadable = ""
		h.settle()
		h.check(nil)
		if h.settle(); h.total() != 11 || !h.covers(epoch) || h.book.Busy() || h.book.Checking() {
			t.Errorf("%d epochs later: %d of 11 have arrived (covered: %v)", later, h.total(), h.covers(epoch))
		}
		if h.expectSeen(2, true, false); h.book.Latest("f").Position == "old" {
			t.Error("the feeder would read its last input again")
		}
	}
}

func TestNamedWritesDoNotWaitForEverForUnreadableEntries(t *testing.T) {
	h, _ := crashIntoUnreadableEntries(t, 1)
	h.now.Mono += 2 * time.Minute
	h.settle()
	if h.check(nil); h.book.Checking() || h.book.Latest("f").Position != "" {
		t.Errorf("the latest is %+v (checking: %v)", h.book.Latest("f"), h.book.Checking())
	}
	h.expectSeen(2, false, true)
}

func TestDeletingUnreadableEntriesEndsTheWaitAndFlagsTheirMinute(t *testing.T) {
	h, epoch := crashIntoUnreadableEntries(t, 1)
	h.settle()
	for _, name := range h.files(".log") {
		testtool.Must(t, h.disk.Dir("log").Remove(name))
	}
	h.unreadable = ""
	h.settle()
	if h.settle(); !h.covers(epoch) || h.book.Busy() || h.window().Restarts == 0 {
		t.Errorf("the window is %+v (covered: %v)", h.window().Census, h.covers(epoch))
	}
}

func TestACheckpointThatDoesNotDecodeGivesWayToItsEntries(t *testing.T) {
	h := newHost(t)
	h.cut = true
	h.write(count(7), own.Feeder{})
	stream, _, _ := strings.Cut(h.files(".log")[0], ".")
	h.log.Checkpoint(stream, 1<<24+2, []byte("\x01 no body"))
	h.log.Sync()
	h.cut = false
	h.start(false)
	if h.settle(); h.total() != 7 {
		t.Errorf("%d of 7 have arrived", h.total())
	}
}

func TestBothLogsOfAFleetAreDeliveredOnce(t *testing.T) {
	for _, isTwin := range []bool{false, true} {
		h := newHost(t)
		h.cut = true
		h.write(count(1), own.Feeder{})
		h.settle()
		first := h.disk
		if h.disk = new(disktest.Disk); isTwin {
			h.disk = first.Clone()
		}
		h.start(false)
		h.write(count(10), own.Feeder{})
		for range 8 {
			h.settle()
		}
		h.write(count(100), own.Feeder{})
		h.disk, h.second = first, h.disk
		h.start(false)
		h.cut, h.second = false, nil
		h.start(false)
		if h.settle(); h.total() != 111 {
			t.Errorf("%d of 111 have arrived (the second began as a copy: %v)", h.total(), isTwin)
		}
	}
}
