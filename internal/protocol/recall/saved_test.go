package recall

import (
	"reflect"
	"testing"
	"time"

	"peerstat/internal/base/clock"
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
