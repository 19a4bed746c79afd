package own_test

import (
	"fmt"
	"testing"
	"time"

	"peerstat/internal/base/disk/disktest"
	"peerstat/internal/figures/summary"
	"peerstat/internal/protocol/own"
	"peerstat/internal/protocol/settle"
)

func (h *host) expectCount(total uint64, isFlagged bool) {
	h.t.Helper()
	if n, _ := h.metric(summary.Counter, "n"); h.total() != total || n.Incomplete > 0 != isFlagged {
		h.t.Errorf("the total is %d with %d nodes incomplete, want %d and a flag (%v)", h.total(), n.Incomplete, total, isFlagged)
	}
}

// Each process stops cleanly, so that nothing else flags the metric.
func TestASnapshotThatWasBelievedInsideACutIsFlaggedByALaterProcess(t *testing.T) {
	for _, restored := range []bool{false, true} {
		h := newHost(t)
		h.live("1")
		snapshot := h.disk.Clone()
		h.start(false)
		if h.live("2"); restored {
			h.disk = snapshot
		}
		h.cut = true
		for _, writes := range []bool{false, true, false} {
			h.epoch += 200
			h.now.Wall = epochs.Open(h.epoch + 1)
			h.start(false)
			if h.askReplicasFor(10 * time.Second); writes {
				h.write(count(1), own.Feeder{ID: "f", Sequence: h.book.Latest("f").Sequence + 1})
			}
			h.stop()
		}
		h.cut = false
		h.start(false)
		h.book.Check(h.readKept)
		h.settle()
		h.expectCount(3, restored)
	}
}

// Its rows have reached peers on its side of the cut.
func TestASnapshotThatWasBelievedInsideACutIsFlaggedThoughItsDiskIsLost(t *testing.T) {
	for _, restored := range []bool{false, true} {
		h := newHost(t)
		h.live("1")
		snapshot := h.disk.Clone()
		h.start(false)
		if h.live("2"); restored {
			h.disk = snapshot
		}
		h.start(false)
		h.check(settle.ErrUnreached)
		h.write(count(1), own.Feeder{ID: "f", Sequence: h.book.Latest("f").Sequence + 1})
		h.stop()
		for range 2 {
			h.disk = new(disktest.Disk)
			h.start(false)
			h.check(nil)
			h.stop()
			h.expectCount(3, restored)
		}
	}
}

// The snapshot is of the same epoch, so it passes for the log of a crash, and the feeder is new to it.
func TestAWriteIsFlaggedIfItsLogReturnsAfterAnotherHasRun(t *testing.T) {
	named := own.Feeder{ID: "f", Sequence: 1}
	for name, write := range map[string]func(*host){
		"dated":   func(h *host) { h.book.LogLate(6001, h.encoded(count(1), named)) },
		"undated": func(h *host) { h.write(count(1), named); h.settle() },
	} {
		for _, returns := range []bool{false, true} {
			t.Run(fmt.Sprint(name, returns), func(t *testing.T) {
				h := newHost(t)
				h.epoch += 100
				h.start(false)
				h.check(nil)
				h.settle()
				first, snapshot, total := h.disk, h.disk.Clone(), uint64(1)
				h.cut = true
				write(h)
				h.log.Sync()
				if h.cut = false; returns {
					h.disk, total = snapshot, 2
					h.start(false)
					h.check(nil)
					h.expectFate("f", 1, "new")
					write(h)
					h.stop()
				}
				h.disk, h.now.Wall = first, epochs.Open(h.epoch+1)
				h.start(false)
				h.book.Check(h.readKept)
				h.settle()
				h.expectCount(total, returns)
			})
		}
	}
}

func TestASnapshotOfARunningProcessFlagsNoneOfItsWrites(t *testing.T) {
	h := newHost(t)
	h.check(nil)
	h.write(count(1), own.Feeder{ID: "f", Sequence: 1})
	h.settle()
	snapshot := h.disk.Clone()
	h.settle()
	h.live("later")
	h.disk = snapshot
	h.start(false)
	h.check(nil)
	h.settle()
	h.expectCount(2, false)
}

func TestARetryIsKnownDaysLaterThoughOtherProcessesRanMeanwhile(t *testing.T) {
	for _, keepsDisk := range []bool{false, true} {
		h := newHost(t)
		h.live("here")
		h.disk, h.epoch = new(disktest.Disk), h.epoch+int64(5*24*time.Hour/epochs.Length)
		h.now.Wall = epochs.Open(h.epoch + 1)
		h.start(false)
		if h.stop(); !keepsDisk {
			h.disk = new(disktest.Disk)
		}
		h.start(false)
		h.askReplicasFor(time.Second)
		h.expectFate("f", 1, "a duplicate")
		h.expectFate("g", 1, "new")
	}
}

func TestOldRowsAreReadOnlyOnce(t *testing.T) {
	h := newHost(t)
	h.epoch += int64(10 * 24 * time.Hour / epochs.Length)
	for i, want := range []int{1, 0, 0} {
		if i != 1 {
			h.disk = new(disktest.Disk)
		}
		h.now.Wall = epochs.Open(h.epoch + 1)
		h.start(false)
		h.book.WantCheck()
		reads := 0
		h.book.Check(func(q settle.Query, done func([]settle.Row, error)) {
			if q.To < int64(h.now.Wall/time.Second) {
				reads++
			}
			h.readKept(q, done)
		})
		if h.live("here"); reads != want {
			t.Errorf("process %d makes %d reads of old rows, want %d", i, reads, want)
		}
	}
}

func TestOnlyNamedWritesWaitForOldRows(t *testing.T) {
	h := newHost(t)
	h.epoch += int64(10 * 24 * time.Hour / epochs.Length)
	h.disk, h.now.Wall = new(disktest.Disk), epochs.Open(h.epoch+1)
	h.start(false)
	h.book.WantCheck()
	var reply func([]settle.Row, error)
	h.book.Check(func(q settle.Query, done func([]settle.Row, error)) {
		if reply = done; q.To > int64(h.now.Wall/time.Second) {
			h.readKept(q, done)
		}
	})
	if !h.book.Checking() || h.book.CheckingBatchCheckpoints() {
		t.Errorf("named writes wait (%v), and batch checkpoints (%v)", h.book.Checking(), h.book.CheckingBatchCheckpoints())
	}
	reply(nil, nil)
	if h.expectFate("f", 1, "new"); h.book.Checking() {
		t.Error("it still waits")
	}
}
