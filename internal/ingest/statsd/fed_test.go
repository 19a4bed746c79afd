package statsd

import (
	"fmt"
	"testing"

	"peerstat/internal/figures/summary"
	"peerstat/internal/testtool"
)

func TestAGaugeWithSeriesThatCannotBeMissedIsFlagged(t *testing.T) {
	var f fed
	// flagged plays an epoch, in which a gauge of one series comes before one of so many.
	flagged := func(epoch int64, series int) int {
		f.note(sum{Ref: &summary.Ref{Key: summary.Key{Kind: summary.Gauge, Name: "small"}}}, epoch)
		for i := range series {
			labels, err := summary.NewLabels(map[string]string{"id": fmt.Sprint(i)})
			testtool.Must(t, err)
			f.note(sum{Ref: &summary.Ref{Key: summary.Key{Kind: summary.Gauge, Name: "large"}, Labels: labels}}, epoch)
		}
		return len(f.begun)
	}
	flagged(1, maxFed+5)
	flagged(2, maxFed+5)
	if flagged(3, maxFed+4) != 1 || f.begun["large"] == nil {
		t.Errorf("a series has fallen silent, and %v are flagged", f.begun)
	}
	if flagged(4, maxFed-1) != 1 {
		t.Error("the last of those that are not remembered have fallen silent with no flag")
	}
	for epoch := range int64(silentEpochs) {
		flagged(5+epoch, maxFed-1)
	}
	if flagged(5+silentEpochs, maxFed-1) != 0 {
		t.Errorf("all series are remembered again, and %v are flagged", f.begun)
	}
}
