package own_test

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"peerstat/internal/figures/summary"
	"peerstat/internal/protocol/own"
)

func TestALogIsKnownToBeBehindWhicheverFileMeetsTheFullDiskFirst(t *testing.T) {
	h := newHost(t)
	note := func(text string) {
		h.page.Log(&own.Write{BatchCheckpoint: []byte(text), Encoded: h.encoded(&summary.Batch{}, own.Feeder{}).Encoded})
	}
	h.write(count(1), own.Feeder{ID: "f", Sequence: 1, Position: "old"})
	h.settle()
	note("old")
	h.log.Sync()
	h.disk.Fail(errFull)
	h.settle()
	h.write(count(1), own.Feeder{ID: "f", Sequence: 2, Position: "new"})
	note("new")
	h.settle()
	h.disk.Fail(nil)
	h.start(false)
	if _, current := h.book.BatchCheckpoints(); h.total() != 2 || current != 0 || h.book.Latest("f").Position != "" {
		t.Errorf("replicas have %d of 2 writes, and the log gives %d current batch checkpoints and the position %q", h.total(), current, h.book.Latest("f").Position)
	}
}

// Each write adds its own power of three, so the total's digits say how often each was counted.
func TestADamagedFileDoublesNoWriteAndTakesNoneFromReplicas(t *testing.T) {
	for seed := range uint64(300) {
		h, random := newHost(t), rand.New(rand.NewPCG(seed, 2))
		amount, writes := uint64(1), uint64(0)
		write := func(times int) {
			for range times {
				var named own.Feeder
				if writes++; seed%2 == 0 {
					named = own.Feeder{ID: "f", Sequence: writes}
				}
				h.write(count(amount), named)
				amount *= 3
			}
		}
		var kept uint64
		for range 1 + random.IntN(7) {
			write(random.IntN(3))
			kept = writes
			h.close()
			for write(random.IntN(2)); len(h.jobs) > 0; {
				h.runJob()
			}
			h.log.Sync()
		}
		write(2)
		files, dir := h.files(""), h.disk.Dir("log")
		name := files[random.IntN(len(files))]
		data, _ := dir.Read(name)
		if at := random.IntN(len(data)); random.IntN(2) == 0 {
			data = data[:at]
		} else {
			data[at]++
		}
		if err := dir.Replace(name, data); err != nil {
			t.Fatal(err)
		}
		h.isDamaged = true
		for range 3 {
			h.start(false)
			h.settle()
		}
		for i, rest := uint64(0), h.total(); i < writes; i, rest = i+1, rest/3 {
			if times := rest % 3; times == 2 || times == 0 && i < kept {
				t.Fatalf("seed %d: with %s damaged, write %d is counted %d times", seed, name, i, times)
			}
		}
	}
}

func TestInheritedRowsOutlastACrashBeforeAnyPeerHasThem(t *testing.T) {
	earlier := newHost(t)
	earlier.write(count(7), own.Feeder{})
	earlier.settle()
	h := newHost(t)
	h.cut = true
	h.start(false)
	h.book.Inherit(slices.Collect(maps.Values(earlier.kept)))
	h.settle()
	h.cut = false
	h.start(false)
	if h.settle(); h.total() != 7 {
		t.Errorf("replicas have %d of 7", h.total())
	}
}
