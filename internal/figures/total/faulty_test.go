package total

import (
	"testing"

	"peerstat/internal/base/ident"
	"peerstat/internal/figures/summary"
)

func TestATotalThatNoRootMakesIsRefused(t *testing.T) {
	if _, err := DecodeFleet(New(figures(t, 5), rows).Bytes()); err != nil {
		t.Fatal(err)
	}
	window := figures(t, 5)
	window.Epochs = 2
	oneNode := new(summary.Readings).Freeze(summary.Origin{ID: ident.Of("sin", "a"), Name: "a", Epoch: 9})
	for name, made := range map[string]*Total{
		"of one node":    New(oneNode, rows[3:]),
		"of a window":    New(window, rows),
		"too many leave": New(figures(t, 5), []Region{{Name: "ams", Counted: 3, Leaving: summary.MaxNodes + 1}}),
		"too many stop":  New(figures(t, 5), []Region{{Name: "ams", Counted: 3, Stopping: summary.MaxNodes + 1}}),
	} {
		if _, err := DecodeFleet(made.Bytes()); err == nil {
			t.Errorf("%s: it is taken", name)
		}
	}
}
