package own

import (
	"fmt"
	"strings"
	"testing"

	"peerstat/internal/base/ident"
	"peerstat/internal/figures/summary"
	"peerstat/internal/protocol/settle"
	"peerstat/internal/protocol/settle/body"
)

// Each entry takes few bytes in the log, and megabytes as series. The first epoch comes again, as after the clock has gone back.
func TestAReplayAddsUpHeavyEpochsAsItGoes(t *testing.T) {
	labels, counters := map[string]string{}, map[string]uint64{}
	for i := range 8 {
		labels[fmt.Sprint("l", i)] = strings.Repeat("v", 250)
	}
	for i := range 1000 {
		counters[fmt.Sprint("c", i)] = 1
	}
	p, epochs := replay{origin: summary.Origin{ID: ident.Of("r", "a")}}, []int64{1, 2, 3, 4, 5, 6, 1}
	for _, epoch := range epochs {
		e := entry{epoch: epoch, place: body.Place{Expected: 1}}
		for i := range 2 {
			labels["id"] = fmt.Sprint(i)
			set, _ := summary.NewLabels(labels)
			e.Batches = append(e.Batches, &summary.Batch{Labels: set, Counters: counters})
		}
		if p.add(e); p.held() > 2*replayBytes {
			t.Fatalf("%d epochs hold %d bytes", len(p.epochs), p.held())
		}
	}
	row, err := body.Decode(p.end().Bytes())
	if err != nil {
		t.Fatal(err)
	}
	first, last := row.Span()
	read, err := body.Read(settle.Row{Body: row.Bytes()}, first, last)
	if err != nil {
		t.Fatal(err)
	}
	w, _ := body.ShardRows{read}.Window(first, last, nil)
	total := int64(0)
	for _, s := range w.Summaries(ident.Fleet) {
		for _, m := range s.Metrics {
			total += m.Total().Int64()
		}
	}
	if want := int64(2 * len(counters) * len(epochs)); total != want || w.NodeEpochs != 6 {
		t.Errorf("the row has %d of %d, in %d node-epochs", total, want, w.NodeEpochs)
	}
}
