package recall

import (
	"slices"
	"testing"

	"peerstat/internal/base/ident"
	"peerstat/internal/base/wire"
	"peerstat/internal/figures/summary"
	"peerstat/internal/figures/total"
	"peerstat/internal/testtool"
)

func TestAPeersPastTotalMustBeTheFleets(t *testing.T) {
	leaf := new(summary.Readings).Freeze(summary.Origin{ID: ident.Of("sin", "a"), Name: "a", Epoch: 9})
	fleet, err := summary.Merge(9, ident.Fleet, []*summary.Summary{leaf}, summary.Names{})
	testtool.Must(t, err)
	for s, want := range map[*summary.Summary]bool{fleet: true, leaf: false} {
		sent := Entry{Total: total.New(s, []total.Region{{Name: "sin", Counted: 1, Expected: 1}})}
		if _, taken := readEntry(wire.NewReader(sent.append(nil))); taken != want {
			t.Errorf("a total of cluster %s is taken: %v", s.Prefix, taken)
		}
	}
}

func TestAnInventoryIsReadWithOrWithoutItsLacks(t *testing.T) {
	of := &total.Total{Epoch: 9, Counted: 9}
	b := appendInventory(nil, []Entry{{Total: of, Covers: []Cover{{1, 7}, {10, 8}}}})
	for lack, sent := range map[int][]byte{8: b, untold: b[:len(b)-1]} {
		if got := readInventory(wire.NewReader(sent)); !slices.Equal(got, []stock{{9, weight{9, true, lack}}}) {
			t.Errorf("%x is read as %+v", sent, got)
		}
	}
}
