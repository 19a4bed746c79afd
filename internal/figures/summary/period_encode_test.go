package summary_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"peerstat/internal/figures/summary"
)

func TestAMinutesMetricShardsSpellEachLabelOnce(t *testing.T) {
	for _, routes := range []int{20, 300} { // The larger has too many to share them.
		var writes []*summary.Batch
		for i := range 16 * routes {
			route := fmt.Sprintf("%03d/%s", i/16, strings.Repeat("long", 15))
			writes = append(writes, count(labels(t, "route", route), fmt.Sprint("hits_", i%16), uint64(i)))
		}
		leaf := nodeAt(t, 0, epoch, nil, writes...)
		encoded := summary.Counted(leaf, four).Append(nil)
		if alone := len(leaf.Append(nil)); routes == 20 && len(encoded) > alone*5/4 {
			t.Errorf("the period has %d bytes, and its summary %d", len(encoded), alone)
		}
		for _, want := range leaf.Metrics {
			p, err := summary.DecodePeriod(encoded, want.Name)
			if err != nil {
				t.Fatal(err)
			}
			if got := metricOf(t, settle(t, epoch, epoch, p, nil), want.Kind, want.Name); !slices.Equal(got.Series, want.Series) {
				t.Errorf("with %d routes, %s has other series once it is decoded", routes, want.Name)
			}
		}
	}
}
