package faults

import (
	"testing"
	"time"

	"peerstat/internal/testtool"
	"peerstat/internal/testtool/known"
	"peerstat/lab/scenario"
)

// The stop comes at several times between two saves of the others' state.
func TestMinutesAreFinalAfterAStopAndThenABlackout(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	known.Bug(t, "A minute can stay owed though nothing more is due", `a later minute owes`, untilOneFails(6, func(t *testing.T, wait uint64) {
		w, rest := startMidMinute(t, inRegions(t, ordinary, 5)), span(0, 4)
		w.writeFor(time.Duration(wait) * w.s.Epoch)
		w.Stop(4)
		w.writeFor(30 * time.Second)
		crash(w.fleet, rest)
		w.until(w.Now() + 20*time.Second)
		w.startAll(rest, scenario.SameDisk)
		switch r, lacks := w.read(w.writeFor(5*time.Minute)-2*time.Minute, time.Minute); {
		case lacks > 0:
			known.Errorf(t, "a later minute lacks %d writes", lacks)
		case !r.Final:
			t.Errorf("a later minute owes %d", r.Window.Owed)
		}
	}))
}
