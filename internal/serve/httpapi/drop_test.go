package httpapi

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"peerstat/internal/ingest/relabel"
	"peerstat/internal/testtool"
)

func TestDroppedLabelsMergeCountersAndFlagGauges(t *testing.T) {
	d := newDropper(relabel.Patterns{"pod", "c:region"}, 10*time.Second)
	start := time.Now()
	for _, step := range []struct {
		second     time.Duration
		body, want string
	}{
		{0, `{"labels":{"pod":"a","region":"x"},"counters":{"c":1},"gauges":{"g":1}}`, `[{exported_region="x"} map[g:1] map[] [] {} map[] map[c:1] []]`},
		{1, `{"labels":{"pod":"a","region":"x"},"gauges":{"g":2}}`, `[{exported_region="x"} map[g:2] map[] []]`},
		{2, `{"labels":{"pod":"b","region":"x"},"gauges":{"g":3}}`, `[{exported_region="x"} map[] map[] [gauge "g"]]`},
		{9, `{"labels":{"pod":"b","region":"x"},"gauges":{"g":4}}`, `[{exported_region="x"} map[] map[] [gauge "g"]]`},
		{13, `{"labels":{"pod":"b","region":"x"},"gauges":{"g":5}}`, `[{exported_region="x"} map[g:5] map[] []]`},
	} {
		w, err := decodeAll([]byte(step.body))
		testtool.Must(t, err)
		var got []string
		for _, b := range d.apply(w.batches, start.Add(step.second*time.Second)) {
			got = append(got, fmt.Sprint(b.Labels, b.Gauges, b.Counters, b.Incomplete))
		}
		if slices.Sort(got); fmt.Sprint(got) != step.want {
			t.Errorf("%s: got %v", step.body, got)
		}
	}
}
