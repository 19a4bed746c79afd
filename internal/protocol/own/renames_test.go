package own_test

import (
	"fmt"
	"testing"
	"time"

	"peerstat/internal/base/ident"
	"peerstat/internal/protocol/own"
)

func (h *host) feed(first, last uint64, position string) {
	for sequence := first; sequence <= last; sequence++ {
		h.write(count(1), own.Feeder{ID: "f", Sequence: sequence, Position: fmt.Sprint(position, sequence)})
		h.settle()
	}
}

// The node that had the name may have run beside this one, or have been this one on another folder.
func TestARenamedNodeTakesTheNumbersOfItsNewNameOnlyIfThatDidNotRunBesideIt(t *testing.T) {
	for _, isBeside := range []bool{true, false} {
		h, other := newHost(t), newHost(t)
		h.name, h.seat, h.machine = "new", 1, 1
		h.start(false)
		h.check(nil)
		h.feed(1, 5, "own")
		h.stop()
		if other.kept, other.boot = h.kept, 100; !isBeside {
			other.epoch = h.epoch
		}
		other.start(false)
		other.feed(1, 20, "other")
		other.stop()
		want := own.Feeder{ID: "f", Sequence: 20, Position: "other20"}
		if isBeside {
			want = own.Feeder{ID: "f", Sequence: 5, Position: "own5"}
		}
		h.name, h.epoch = "a", other.epoch
		for range 2 {
			h.start(false)
			if h.check(nil); h.book.Latest("f") != want {
				t.Errorf("the latest is %+v, want %+v", h.book.Latest("f"), want)
			}
			h.stop()
		}
	}
}

func TestTheWaitForAFormerNameIsEndedThoughTheRenamedNodeRestartsFirst(t *testing.T) {
	h := newHost(t)
	h.seat, h.machine = 1, 1
	h.start(false)
	h.book.Watch(h.readKept)
	h.feed(1, 3, "")
	h.name = "b"
	for range 3 {
		h.start(false)
		h.settle()
	}
	former, _ := h.book.Former()
	if _, ends := h.book.EndFormer(); !ends || former != ident.Of("r", "a") {
		t.Fatalf("the former id is %v (its wait ends: %v)", former, ends)
	}
	h.now.Mono += time.Minute
	h.settle()
	h.start(false)
	if former, has := h.book.Former(); has {
		t.Errorf("it is still to end the wait for %v", former)
	}
}
