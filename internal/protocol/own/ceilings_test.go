package own_test

import (
	"errors"
	"fmt"
	"math"
	"strings"
	"testing"

	"peerstat/internal/figures/summary"
	"peerstat/internal/protocol/own"
	"peerstat/internal/protocol/settle"
)

// A decoder passes over what follows a body, so padding stands in for the labels that be262857 spelt 16 times.
func TestALoggedRowThatIsTooLargeToStoreIsEncodedAgain(t *testing.T) {
	earlier, h := newHost(t), newHost(t)
	earlier.write(count(7), own.Feeder{})
	earlier.settle()
	h.cut = true
	h.start(false)
	for _, r := range earlier.kept {
		r.Body = append(r.Body, make([]byte, settle.MaxBody)...)
		h.book.Inherit([]settle.Row{r})
	}
	h.settle()
	h.cut = false
	h.start(false)
	h.settle()
	for _, r := range h.kept {
		if len(r.Body) > settle.MaxBody {
			t.Errorf("a row of %d bytes was put", len(r.Body))
		}
	}
	if h.total() != 7 {
		t.Errorf("replicas have %d of 7", h.total())
	}
}

func TestLateWritesThatOutrunTheirSumsAreSlowedAndThenTurnedAway(t *testing.T) {
	h := newHost(t)
	large := count(1)
	large.Sets = map[string][]string{}
	for i := range 200 {
		large.Sets[fmt.Sprint(strings.Repeat("s", 120), i)] = nil
	}
	w, taken, slowedAt := h.encoded(large, own.Feeder{}), 0, 0
	for isLong, isFull := h.book.Backlog(); !isFull; isLong, isFull = h.book.Backlog() {
		if !isLong {
			slowedAt = taken
		}
		if taken++; taken*len(w.Encoded) > 24<<20 {
			t.Fatalf("%d writes wait in memory, and more are taken", taken)
		}
		h.book.LogLate(h.epoch-60, w)
		h.log.Flush()
	}
	if slowedAt == 0 || slowedAt > taken/2 {
		t.Errorf("receipts were slowed after %d of %d writes", slowedAt, taken)
	}
	h.settle()
	if isLong, _ := h.book.Backlog(); isLong || h.total() != uint64(taken) {
		t.Errorf("%d of %d writes have arrived (backlog: %v)", h.total(), taken, isLong)
	}
}

func TestTheCeilingOnDatedNamesBeginsAnewEachHour(t *testing.T) {
	h := newHost(t)
	sets := func(prefix string, n int) *own.Write {
		b := &summary.Batch{Sets: map[string][]string{}}
		for i := range n {
			b.Sets[fmt.Sprint(prefix, i)] = nil
		}
		return h.encoded(b, own.Feeder{})
	}
	if err := h.book.AdmitLate(sets("a", summary.Set.DatedLimit()), nil); err != nil {
		t.Fatal(err)
	}
	if err := h.book.AdmitLate(sets("b", 1), nil); !errors.Is(err, summary.ErrLimit) {
		t.Errorf("one name too many gives %v", err)
	}
	h.epoch += 360
	h.close()
	if err := h.book.AdmitLate(sets("b", 1), nil); err != nil {
		t.Errorf("an hour later: %v", err)
	}
}

func TestALoggedWriteThatOverflowsFlagsItsMetrics(t *testing.T) {
	h := newHost(t)
	w := &own.Write{Batches: []*summary.Batch{count(math.MaxInt64), count(1)}}
	if err := w.Encode(nil); err != nil {
		t.Fatal(err)
	}
	h.book.LogLate(h.epoch, w)
	h.settle()
	if m, _ := h.metric(summary.Counter, "n"); m == nil || m.Incomplete == 0 {
		t.Errorf("the counter is %+v", m)
	}
}

func TestWritesAreTurnedAwayWhileHeavyEpochsWaitForTheirRow(t *testing.T) {
	h := newHost(t)
	for epoch, isBehind := range []bool{false, false, true} {
		h.write(count(1), own.Feeder{})
		if h.page.Holds(1 << 30); h.page.IsBehind() != isBehind {
			t.Errorf("after %d epochs that have not been added up, it is behind: %v", epoch, !isBehind)
		}
		h.close()
	}
	if h.settle(); h.page.IsBehind() || h.total() != 3 {
		t.Errorf("afterwards replicas have %d of 3, and it is behind: %v", h.total(), h.page.IsBehind())
	}
}
