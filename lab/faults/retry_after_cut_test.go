package faults

import (
	"testing"
	"time"

	"peerstat/internal/protocol/own"
	"peerstat/lab/scenario"
	"peerstat/lab/sim"
)

// The last mark is made inside the cut, so it names every earlier minute. Replicas must show that each has arrived.
func TestRetriesAreKnownOnceTheMinutesOfACutHaveLeft(t *testing.T) {
	const writer, writes = 5, 3
	f := startWith(t, inRegions(t, scenario.Options{Epochs: 60}, 6), sim.Options{Unfed: true})
	f.until(f.midway(2))
	f.retry(writer, own.Feeder{ID: "f", Sequence: 1})
	f.until(f.midway(4))
	heal := f.Cut(scenario.Nodes(writer))
	for sequence := uint64(2); sequence <= writes+1; sequence++ {
		f.retry(writer, own.Feeder{ID: "f", Sequence: sequence})
		f.until(f.Now() + time.Minute)
	}
	heal()
	f.until(f.Now() + 2*time.Minute)
	f.Kill(writer)
	f.Start(writer, scenario.EmptyDisk)
	for sequence := uint64(1); sequence <= writes+1; sequence++ {
		if !f.retry(writer, own.Feeder{ID: "f", Sequence: sequence}) {
			t.Errorf("write %d was taken again", sequence)
		}
	}
}
