package faults

import (
	"testing"
	"time"

	"peerstat/internal/testtool"
	"peerstat/lab/scenario"
)

// The stop comes at several times between two saves of the others' state.
func TestMinutesAreFinalAfterAStopAndThenABlackout(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	for wait := range 6 {
		w, rest := startForgetting(t, inRegions(t, ordinary, 5), false, 30*time.Second), span(0, 4)
		w.settle()
		w.writeFor(time.Duration(wait) * w.s.Epoch)
		w.Stop(4)
		w.writeFor(30 * time.Second)
		crash(w.fleet, rest)
		w.until(w.Now() + 20*time.Second)
		w.startAll(rest, scenario.SameDisk)
		switch r, lacks := w.read(w.writeFor(6*time.Minute)-2*time.Minute, time.Minute); {
		case lacks > 0:
			t.Errorf("a later minute lacks %d writes", lacks)
		case !r.Final:
			t.Errorf("a later minute owes %d", r.Window.Owed)
		}
	}
}
