package summary

import "testing"

// Feeders flag a silent series only at the close, which the epoch of a stop never has.
func TestAGaugeThatLackedASeriesStillDoesAtAStop(t *testing.T) {
	for _, lacked := range []int{0, 1} {
		roster := new(Roster)
		for epoch := range int64(3) {
			stopping := epoch == 2
			r, b := Readings{Roster: roster}, &Batch{Gauges: map[string]float64{"depth": 1}}
			if lacked == 1 && !stopping {
				b.Missing = []Key{{Gauge, "depth"}}
			}
			if err := r.Add(b); err != nil {
				t.Fatal(err)
			}
			if m := r.Freeze(Origin{Epoch: 100 + epoch, Stopping: stopping}).Metric(Gauge, "depth"); m.Incomplete != lacked {
				t.Errorf("epoch %d has %d incomplete nodes, want %d", epoch, m.Incomplete, lacked)
			}
		}
	}
}
