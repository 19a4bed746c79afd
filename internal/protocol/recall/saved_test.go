package recall

import (
	"os"
	"reflect"
	"testing"
	"time"

	"peerstat/internal/base/clock"
	"peerstat/internal/figures/summary"
	"peerstat/internal/figures/total"
)

func TestASavedEntryIsReadOnlyWholeAndWithItsEpochLength(t *testing.T) {
	epochs := clock.Epochs{Length: 10 * time.Second}
	e := Entry{Total: newSample(t, sampleEpoch, 1).total, Caveats: Caveats{Departed: 2, Doubt: "a sign", Least: []total.Region{{Name: "fra", Expected: 9}}}}
	saved := e.Save(epochs)
	if got, ok := ReadSaved(saved, epochs); !ok || !reflect.DeepEqual(got, e) {
		t.Errorf("%+v came back as %+v", e, got)
	}
	if _, ok := ReadSaved(saved, clock.Epochs{Length: epochs.Length + time.Millisecond}); ok {
		t.Error("it is taken with another length of epochs")
	}
	if _, ok := ReadSaved(saved[:len(saved)-1], epochs); ok {
		t.Error("it is taken though cut short")
	}
}

// The file is from a real fleet of four, of which one had just stopped. It is never rewritten.
func TestAnEntryThat25870f5SavedOpensWhole(t *testing.T) {
	saved, err := os.ReadFile("testdata/entry-25870f5")
	if err != nil {
		t.Fatal(err)
	}
	e, ok := ReadSaved(saved, clock.Epochs{Length: time.Second})
	if !ok || e.Epoch != 1799413129 || e.Counted != 3 || e.Expected != 4 || e.Fingerprint != 0x2f04834ae524d838 {
		t.Fatalf("%v: %+v", ok, e.Total)
	}
	if rows := e.Regions(); len(rows) != 2 || rows[1].Name != "gru" || rows[1].Counted != 1 || rows[1].Expected != 2 {
		t.Errorf("the regions are %+v", rows)
	}
	s := e.Summary()
	g, c, d := s.Metric(summary.Gauge, "g"), s.Metric(summary.Counter, "c"), s.Metric(summary.Distribution, "d")
	if g.Sum() != 60 || g.Max() != 30 || c.Total().Int64() != 21 || d.Count() != 9 || d.Sum() != 21 || d.Max() != 5 {
		t.Errorf("the figures are %+v", s.Metrics)
	}
}
