package own_test

import (
	"maps"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"peerstat/internal/protocol/own"
	"peerstat/internal/protocol/settle"
)

// readKept is a read of the replicas' rows.
func (h *host) readKept(q settle.Query, done func([]settle.Row, error)) {
	if h.cut {
		done(nil, settle.ErrUnreached)
		return
	}
	done(slices.DeleteFunc(slices.Collect(maps.Values(h.kept)), func(r settle.Row) bool { return r.Start < q.From || r.End() > q.To }), nil)
}

func (h *host) replace(file string, data []byte) {
	if err := h.disk.Dir("log").Replace(file, data); err != nil {
		h.t.Fatal(err)
	}
}

func TestARowWithAGapTakesNothingFromReplicasAndLosesNoLoggedWrite(t *testing.T) {
	for _, isLate := range []bool{false, true} {
		for _, cutEpochs := range []int{0, 30} {
			h := newHost(t)
			write := func(n uint64) {
				if isLate {
					h.book.LogLate(h.epoch, h.encoded(count(n), own.Feeder{}))
					h.log.Flush()
				} else {
					h.write(count(n), own.Feeder{})
				}
			}
			write(1)
			h.settle()
			h.disk.Fail(errFull)
			write(10)
			h.settle()
			h.disk.Fail(nil)
			write(100) // The crash comes before the row's snapshot is tried again.
			h.cut = true
			h.start(false)
			for range cutEpochs {
				h.settle()
			}
			h.cut = false
			if h.settle(); h.total() != 111 {
				t.Errorf("with late writes %v and a cut of %d epochs, replicas have %d of 111", isLate, cutEpochs, h.total())
			}
		}
	}
}

func TestARowWithAGapIsDeliveredThoughReplicasHaveNoCopy(t *testing.T) {
	h := newHost(t)
	h.cut, h.lacksNodes = true, true
	h.disk.Fail(errFull)
	h.write(count(1), own.Feeder{})
	h.settle()
	h.disk.Fail(nil)
	h.write(count(10), own.Feeder{})
	h.cut = false
	h.start(false)
	for range 3 {
		h.settle()
	}
	if h.total() != 10 {
		t.Errorf("replicas have %d, and 10 were logged", h.total())
	}
}

func TestAnEpochThatWasSatOutIsNoGap(t *testing.T) {
	h := newHost(t)
	h.epoch += 4
	h.start(false)
	h.page.CloseUncounted(nil, false)
	h.begin()
	h.write(count(1), own.Feeder{})
	h.start(false)
	if h.close(); len(h.kept) == 0 || h.total() != 1 {
		t.Error("the write waits for the replicas")
	}
}

func TestLateWritesDoNotOutweighAnIdleEpoch(t *testing.T) {
	h := newHost(t)
	for range 10_000 {
		h.book.LogLate(h.epoch-12, h.encoded(count(1), own.Feeder{}))
	}
	idle := settle.MinuteOf(epochs, h.epoch)
	h.settle()
	weights := map[bool]uint64{}
	for key, r := range h.kept {
		weights[key.Period == idle] += r.Weight
	}
	if weights[false] == 0 || weights[false] >= weights[true] {
		t.Errorf("the late writes weigh %d, and the epoch %d", weights[false], weights[true])
	}
}

func TestADamagedByteCostsOneWriteAndIsReported(t *testing.T) {
	const writes = 20
	for at := range 200 {
		h := newHost(t)
		for range writes {
			h.write(count(1), own.Feeder{})
		}
		file := h.files(".log")[0]
		data, _ := h.disk.Dir("log").Read(file)
		data[at] ^= 1
		h.replace(file, data)
		h.isDamaged = true
		h.start(false)
		if h.settle(); h.total() != writes-1 || !h.book.LostWrites() {
			t.Fatalf("with byte %d damaged, %d of %d writes count, and the loss is known: %v", at, h.total(), writes, h.book.LostWrites())
		}
	}
}

// That log has two untaken minutes, a late write, and two writes of the open epoch. Each is a power of ten.
func TestTheRowsInALogOfe10c37fdOpenWhole(t *testing.T) {
	h := newHost(t)
	files, _ := filepath.Glob("testdata/rows-e10c37fd/*")
	for _, file := range files {
		data, err := os.ReadFile(file)
		if err != nil {
			t.Fatal(err)
		}
		h.replace(filepath.Base(file), data)
	}
	h.epoch += 10
	h.start(false)
	if h.settle(); h.total() != 11_111_111_111 {
		t.Errorf("replicas have %d", h.total())
	}
}

func TestABackupThatIsUnpackedOverTheLogTakesNoLaterWrite(t *testing.T) {
	h := newHost(t)
	h.write(count(1), own.Feeder{})
	h.log.Sync()
	backup := h.disk.Clone().Dir("log")
	h.write(count(10), own.Feeder{})
	h.settle()
	h.write(count(100), own.Feeder{})
	files, _ := backup.List()
	for _, file := range files {
		data, _ := backup.Read(file)
		h.replace(file, data)
	}
	h.start(false)
	if h.settle(); h.total() != 111 {
		t.Errorf("replicas have %d of 111", h.total())
	}
}
