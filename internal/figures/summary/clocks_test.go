package summary_test

import (
	"fmt"
	"testing"
	"time"

	"peerstat/internal/base/ident"
	"peerstat/internal/figures/summary"
)

func TestTheMedianClockSurvivesMergingAndEncoding(t *testing.T) {
	for _, c := range []struct {
		offsets   []int
		low, high int
	}{
		{[]int{0, 0, 0}, 0, 0},
		{[]int{0, 0, 660}, 0, 0},
		{[]int{0, -660, -640}, -650, -650},
		{[]int{0, 600, 0, 600}, 0, 600},
		{[]int{-300, 0, 200, 400, 700}, 200, 200},
		{[]int{0, 86_400_000, 86_400_000}, 6350, 6350},
	} {
		var parts []*summary.Summary
		for i, offset := range c.offsets {
			part := new(summary.Readings).Freeze(summary.Origin{ID: ident.Of("fra", fmt.Sprint(i)), Epoch: 1})
			part.Clocks = summary.ClockOf(time.Duration(offset) * time.Millisecond)
			parts = append(parts, decode(t, part.Append(nil)))
		}
		sum, err := summary.Merge(1, ident.Fleet, parts, summary.Names{})
		if err != nil {
			t.Fatal(err)
		}
		low, high := decode(t, sum.Append(nil)).Clocks.Median(sum.Counted)
		if low.Milliseconds() != int64(c.low) || high.Milliseconds() != int64(c.high) {
			t.Errorf("%v: the median is from %v to %v", c.offsets, low, high)
		}
	}
}
