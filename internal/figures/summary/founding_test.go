package summary

import (
	"testing"

	"peerstat/internal/base/ident"
	"peerstat/internal/testtool"
	"peerstat/internal/testtool/known"
)

// unheardBefore returns how many epochs keep a minute open, whose fourth is the first of a fleet of one.
func unheardBefore(t *testing.T, first *Period) int {
	minute, err := Settle(600, 605, first.Covering(ident.Ranges{{}}), nil)
	testtool.Must(t, err)
	return minute.Unheard
}

func TestNoEpochIsAwaitedFromBeforeAFleetsFirst(t *testing.T) {
	if n := unheardBefore(t, SatOut(603, 605).Newborn()); n != 0 {
		t.Errorf("%d epochs are awaited", n)
	}
}

// That release's rows do not say that a node has no earlier epoch.
func TestNoEpochIsAwaitedFromBeforeAFleetThatBeganOnE10c37fd(t *testing.T) {
	known.Bug(t, "A window from before an upgraded fleet began is final only after eight days", `3 epochs are awaited`, func(t *testing.T) {
		if n := unheardBefore(t, SatOut(603, 605)); n != 0 {
			t.Errorf("%d epochs are awaited", n)
		}
	})
}
