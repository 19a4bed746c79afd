package faults

import (
	"testing"
	"time"

	"peerstat/lab/sim"
)

// A dated write leaves with the epoch in which it is confirmed, however long that is.
func TestDatedWritesSettleWithinAMinuteOfALongEpochsClose(t *testing.T) {
	t.Parallel()
	o := ordinary
	o.Epoch = 150 * time.Second
	s := shops{fleet: startWith(t, inRegions(t, o, 3, 2), sim.Options{Unfed: true, Unchecked: true}), first: 4}
	ask := s.minute()
	ask.End = s.Open(s.Base()+s.first).Truncate(time.Minute) + time.Minute
	s.until(s.Close(s.first) - time.Second)
	s.sell(1, false, s.all...)
	s.sell(100, true, 4)
	for ; s.Now() < s.Close(s.first+2); s.until(s.Now() + 5*time.Second) {
		s.wantWholeOrOpen(0, ask, 105)
	}
	s.wantFinal(0, ask, 105)
	s.sell(1000, true, 4)
	s.until(s.Close(s.At(s.Now())) + time.Minute)
	s.wantFinal(0, ask, 1105)
}
