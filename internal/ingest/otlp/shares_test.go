package otlp

// This file tests how the whole readings of a slow report are dealt to its epochs.

import (
	"fmt"
	"math"
	"strconv"
	"testing"

	"peerstat/internal/figures/summary"
)

func TestManySmallSeriesGiveEveryEpochItsShare(t *testing.T) {
	for _, senders := range []int{1, 60} {
		s := script{}
		for sender := range senders {
			s.report(strconv.Itoa(sender), 63, 183, 60, func(at int) []string {
				var points []string
				for i := range 600 / senders {
					points = append(points, point(3, at, valued(at/60, "route", strconv.Itoa(i))))
				}
				return []string{metric("n", "sum", 2, points...)}
			})
		}
		epochs := s.play(240)
		epochs.each(60, "n", func(opens int, value float64, flagged bool) {
			if flagged || math.Abs(value-100) > 1 {
				t.Errorf("with %d senders, at %d s n is %v (flagged: %v)", senders, opens, value, flagged)
			}
		})
		if total := epochs.total("n"); total != 1800 {
			t.Errorf("with %d senders the epochs add up to %v", senders, total)
		}
	}
}

// One request in 200 is slow, so each epoch is due 3 or 4 of them.
func TestTheRareReadingsOfManySeriesAreSpreadOverTheEpochs(t *testing.T) {
	s := script{}
	s.report("a", 63, 183, 60, func(at int) []string {
		var points []string
		for i := range 20 {
			points = append(points, point(at-60, at, fmt.Sprintf(`"count": 200, "sum": 6990, "explicitBounds": [25, 2500], "bucketCounts": [199, 0, 1],
				"attributes": [{"key": "route", "value": {"intValue": %d}}]`, i)))
		}
		return []string{metric("h", "histogram", 1, points...)}
	})
	epochs := s.play(240)
	for opens := 60; opens < 240; opens += 10 {
		if slow := 1 - epochs[opens].Metric(summary.Histogram, "h").Share(2500).Low; math.Abs(slow-0.005) > 0.002 {
			t.Errorf("at %d s %v of the requests are slow", opens, slow)
		}
	}
}

func TestEachEpochsMeanFitsItsBuckets(t *testing.T) {
	s := script{}
	s.post(63, request("a", metric("h", "histogram", 1, point(3, 63, `"count": 6, "sum": 60050, "min": 10, "max": 60000, "explicitBounds": [25, 10000], "bucketCounts": [5, 0, 1]`))))
	epochs, sum := s.play(120), 0.0
	for opens := 60; opens < 120; opens += 10 {
		m := epochs[opens].Metric(summary.Histogram, "h")
		sum += m.Sum()
		if isFast := m.Share(25).Low == 1; m.Count() != 1 || isFast && (m.Sum() < 9.99 || m.Sum() > 25) || !isFast && (m.Sum() < 10000 || m.Sum() > 60000.01) {
			t.Errorf("at %d s %d readings add up to %v", opens, m.Count(), m.Sum())
		}
	}
	if math.Abs(sum-60050) > 1e-6 {
		t.Errorf("the epochs add up to %v", sum)
	}
}
