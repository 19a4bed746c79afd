package own_test

import (
	"fmt"
	"maps"
	"testing"
	"time"

	"peerstat/internal/base/disk/disktest"
	"peerstat/internal/protocol/own"
	"peerstat/internal/protocol/settle"
)

// backfill writes one number in each of some minutes, three days back. The replicas get the marks, and the rows of the numbers from some on.
// A process then starts on an empty disk. The result is all the rows.
func (h *host) backfill(minutes, arriveFrom uint64, stops bool) map[settle.Key]settle.Row {
	first := h.epoch
	h.epoch += int64(72 * time.Hour / epochs.Length)
	h.start(false)
	h.check(nil)
	for i := range minutes {
		h.book.LogLate(first+6*int64(i), h.encoded(count(1), own.Feeder{ID: "f", Sequence: i + 1, Position: "end"}))
	}
	h.stopping = stops
	h.settle()
	all := maps.Clone(h.kept)
	maps.DeleteFunc(h.kept, func(k settle.Key, _ settle.Row) bool {
		return k.Start < settle.MinuteOf(epochs, first+6*int64(arriveFrom-1)).Start
	})
	h.disk, h.stopping, h.counted = new(disktest.Disk), false, h.epoch-1
	h.now.Wall = epochs.Open(h.epoch + 1)
	h.start(false)
	return all
}

// askReplicasFor is askFor with replicas that give only the rows of the time that is asked for.
func (h *host) askReplicasFor(d time.Duration) {
	h.book.WantCheck()
	for range d / time.Second {
		h.book.Check(h.readKept)
		h.now.Mono += time.Second
	}
}

func TestADatedWriteIsADuplicateOnlyIfItsRowHasLeft(t *testing.T) {
	for _, stops := range []bool{false, true} {
		h := newHost(t)
		h.backfill(100, 41, stops)
		if h.askReplicasFor(3 * time.Minute); h.book.Checking() || h.book.Latest("f").Position != "" {
			t.Errorf("after a stop (%v) it still waits, or gives a position past lost writes", stops)
		}
		for i := range uint64(100) {
			h.expectFate("f", i+1, map[bool]string{false: "flagged", true: "a duplicate"}[i >= 40])
		}
	}
}

func TestDatedRowsThatArriveAfterAStopsLastMarksAreAwaited(t *testing.T) {
	h := newHost(t)
	all := h.backfill(100, 41, true)
	if h.askReplicasFor(10 * time.Second); !h.book.Checking() {
		t.Error("it does not wait")
	}
	h.kept = all
	if h.askReplicasFor(2 * time.Second); h.book.Checking() || h.book.Latest("f").Position != "end" {
		t.Errorf("it still waits, or the latest is %+v", h.book.Latest("f"))
	}
	h.expectFate("f", 1, "a duplicate")
}

func TestRetriesAreRefusedBeyondTheRowsThatAMarkNames(t *testing.T) {
	h := newHost(t)
	h.backfill(2100, 2001, false)
	h.askReplicasFor(3 * time.Minute)
	for sequence, want := range map[uint64]string{1: "refused", 52: "refused", 53: "flagged", 2000: "flagged", 2001: "a duplicate"} {
		h.expectFate("f", sequence, want)
	}
}

func TestFeedersThatTakeTurnsInOneDatedMinuteAreRemembered(t *testing.T) {
	h := newHost(t)
	first := h.epoch
	h.epoch += 100
	h.start(false)
	h.check(nil)
	for i := range uint64(5000) {
		h.book.LogLate(first, h.encoded(count(1), own.Feeder{ID: fmt.Sprint(i % 2), Sequence: i/2 + 1}))
	}
	h.settle()
	h.disk, h.counted, h.now.Wall = new(disktest.Disk), h.epoch-1, epochs.Open(h.epoch+1)
	h.start(false)
	h.askReplicasFor(3 * time.Minute)
	h.expectFate("0", 1, "a duplicate")
}

// Peers get all the rows of a process that has recovered a dated write, but perhaps for that write's.
func TestADatedWriteOfARecoveredLogIsADuplicateOnlyIfItsRowHasLeft(t *testing.T) {
	for name, between := range map[string]func(*host){
		"in an entry":         func(*host) {},
		"in a snapshot":       func(h *host) { h.settle(); h.settle() },
		"through two starts":  func(h *host) { h.start(false); h.settle() },
		"after a stop":        func(h *host) { h.stopping = true; h.settle(); h.book.Stop() },
		"of a retired feeder": func(h *host) { h.runJobs(own.MaxFeeders, ""); h.settle() },
		"beside a later page": func(h *host) { h.settle(); h.book.LogLate(6001, h.encoded(count(1), own.Feeder{ID: "f", Sequence: 2})) },
	} {
		for _, c := range []struct{ stops, arrives bool }{{false, false}, {false, true}, {true, false}, {true, true}} {
			t.Run(fmt.Sprintf("%s %+v", name, c), func(t *testing.T) {
				h := newHost(t)
				first := h.epoch
				h.epoch += 100
				h.start(false)
				h.check(nil)
				h.cut = true
				h.book.LogLate(first, h.encoded(count(1), own.Feeder{ID: "f", Sequence: 1}))
				h.log.Sync()
				between(h)
				h.log.Sync()
				h.cut, h.stopping = false, false
				if !c.arrives {
					h.lostBefore = settle.MinuteOf(epochs, first).End()
				}
				h.start(false)
				h.settle()
				h.stopping = c.stops
				h.settle()
				h.disk, h.stopping, h.counted, h.now.Wall = new(disktest.Disk), false, h.epoch-1, epochs.Open(h.epoch+1)
				h.start(false)
				h.askReplicasFor(3 * time.Minute)
				h.expectFate("f", 1, map[bool]string{false: "flagged", true: "a duplicate"}[c.arrives])
			})
		}
	}
}

// After the cut only the newest minute has left, as it is sent first.
func TestAnUndatedWriteIsADuplicateOnlyIfItsRowHasLeft(t *testing.T) {
	h := newHost(t)
	h.check(nil)
	for i, isCut := range []bool{false, true, false} {
		h.cut = isCut
		h.write(count(1<<i), own.Feeder{ID: "f", Sequence: uint64(i + 1)})
		for minute := epochs.MinuteOf(h.epoch); epochs.MinuteOf(h.epoch) == minute; {
			h.settle()
		}
	}
	h.disk, h.counted, h.now.Wall = new(disktest.Disk), h.epoch-1, epochs.Open(h.epoch+1)
	h.start(false)
	h.askReplicasFor(3 * time.Minute)
	if first, last := fate(h.book, "f", 1), fate(h.book, "f", 3); h.total() != 0b101 || first != "a duplicate" || last != first {
		t.Errorf("replicas have the writes %03b, and those that have left are %s and %s", h.total(), first, last)
	}
	h.expectFate("f", 2, "flagged")
}

func TestALogsNumbersOutlastARunOnAnotherFolder(t *testing.T) {
	h := newHost(t)
	for _, sequence := range []uint64{1, 2, 9} {
		h.write(count(1), own.Feeder{ID: "f", Sequence: sequence})
	}
	first := h.disk
	h.disk = new(disktest.Disk)
	h.start(false)
	h.write(count(1), own.Feeder{ID: "f", Sequence: 3})
	h.stopping = true
	h.settle()
	h.disk, h.stopping = first, false
	h.start(false)
	h.askFor(3*time.Minute, nil)
	for sequence, want := range map[uint64]string{1: "a duplicate", 2: "a duplicate", 3: "a duplicate", 9: "flagged"} {
		h.expectFate("f", sequence, want)
	}
}

func TestPeersLearnOfFeedersThatMakeRoomWithinOneEpoch(t *testing.T) {
	h := newHost(t)
	h.runJobs(3*own.MaxFeeders, "")
	h.settle()
	h.disk = new(disktest.Disk)
	h.start(false)
	h.check(nil)
	for i := range 3 * own.MaxFeeders {
		h.expectFate(fmt.Sprint("job", i), 1, "a duplicate")
	}
}

func TestABacklogFromAPositionThatOnlyPeersHadIsFlagged(t *testing.T) {
	for name, c := range map[string]struct {
		away                         int64
		keepsDisk, isCopy, isFlagged bool
	}{
		"a restart":          {away: 1},
		"away with its disk": {away: 18, keepsDisk: true},
		"away":               {away: 18, isFlagged: true},
		"restored":           {away: 18, keepsDisk: true, isCopy: true, isFlagged: true},
	} {
		h, next := newHost(t), own.Feeder{ID: "f", Sequence: 2}
		h.write(count(1), own.Feeder{ID: "f", Sequence: 1, Position: "here"})
		h.stopping = true
		if h.settle(); !c.keepsDisk {
			h.disk = new(disktest.Disk)
		}
		h.stopping, h.epoch = false, h.epoch+c.away
		h.start(c.isCopy)
		if h.check(nil); h.book.Latest("f").Position != "here" || h.book.MayRepeat(next, h.epoch-1) != c.isFlagged {
			t.Errorf("%s: the latest is %+v, and the backlog's flag is %v", name, h.book.Latest("f"), h.book.MayRepeat(next, h.epoch-1))
		}
		h.book.LogLate(h.epoch-1, h.encoded(count(1), next))
		if next.Sequence++; h.book.MayRepeat(next, h.epoch-1) != c.isFlagged {
			t.Errorf("%s: the rest of the backlog is flagged otherwise", name)
		}
		if h.book.MayRepeat(next, 0) || h.book.MayRepeat(next, h.epoch) {
			t.Errorf("%s: new lines are flagged", name)
		}
	}
}

func TestAfterAVeryLongCutTheOldestLostNumbersAreRefused(t *testing.T) {
	const writes = 700
	h := newHost(t)
	h.check(nil)
	h.cut = true
	for sequence := uint64(1); sequence <= writes; sequence++ {
		h.write(count(1), own.Feeder{ID: "f", Sequence: sequence})
		h.settle()
	}
	for minute := epochs.MinuteOf(h.epoch); epochs.MinuteOf(h.epoch) == minute; {
		h.settle()
	}
	h.cut = false
	h.write(count(1), own.Feeder{ID: "f", Sequence: writes + 1})
	h.settle()
	h.disk, h.counted, h.now.Wall = new(disktest.Disk), h.epoch-1, epochs.Open(h.epoch+1)
	h.start(false)
	h.askReplicasFor(3 * time.Minute)
	for sequence, want := range map[uint64]string{1: "refused", writes - 400: "flagged", writes: "flagged", writes + 1: "a duplicate"} {
		h.expectFate("f", sequence, want)
	}
}
