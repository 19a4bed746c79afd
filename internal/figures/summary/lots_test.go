package summary

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"peerstat/internal/base/ident"
)

func TestLotsKeepTheLowestTicketsAndTheBestNoteInAnyOrder(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var parts []Lots
	want := make([]Lot, MaxLots+3)
	for node := range 500 {
		l := Lot{ID: uint64(node % len(want)), Tickets: []uint32{random.Uint32()}, Rank: random.Uint64(), Note: fmt.Sprint(node)}
		parts = append(parts, l.Pack())
		w := &want[l.ID]
		if w.ID, w.Tickets = l.ID, append(w.Tickets, l.Tickets...); l.Rank > w.Rank {
			w.Rank, w.Note = l.Rank, l.Note
		}
	}
	var whole Lots
	for _, w := range want[:MaxLots] {
		w.Tickets = slices.Sorted(slices.Values(w.Tickets))[:Winners]
		whole += w.Pack()
	}
	for range 20 {
		left := slices.Clone(parts)
		for ; len(left) > 1; left = left[1:] {
			i := 1 + random.IntN(len(left)-1)
			left[i] = left[i].Plus(left[0])
		}
		if left[0] != whole {
			t.Fatalf("got %v, want %v", left[0].All(), whole.All())
		}
	}
	for cut := range len(whole) {
		if got := whole[:cut].Plus(whole); got != whole {
			t.Fatalf("a list that is cut at %d changes the sum to %v", cut, got.All())
		}
	}
}

func TestLotsTravelWithAndWithoutClocks(t *testing.T) {
	for _, clocks := range []Clocks{"", ClockOf(time.Second)} {
		s := Idle(ident.Of("fra", "a"), 1)
		s.Clocks, s.Lots = clocks, Lot{ID: 7, Tickets: []uint32{9}, Rank: 1, Note: "note"}.Pack()
		if got, err := Decode(s.Append(nil)); err != nil || got.Head != s.Head {
			t.Errorf("got %+v, %v, want %+v", got, err, s.Head)
		}
	}
}
