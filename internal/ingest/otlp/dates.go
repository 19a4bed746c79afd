package otlp

// This file reads the dates of a request's points.

import (
	"cmp"
	"math"
	"time"

	metricspb "go.opentelemetry.io/proto/slim/otlp/metrics/v1"
)

// dateOf returns the date of a metric's first point, or zero.
func dateOf(m *metricspb.Metric) time.Duration {
	return max(firstDate(m.GetGauge().GetDataPoints()), firstDate(m.GetSum().GetDataPoints()), firstDate(m.GetSummary().GetDataPoints()),
		firstDate(m.GetHistogram().GetDataPoints()), firstDate(m.GetExponentialHistogram().GetDataPoints()))
}

func firstDate[P dataPoint](points []P) time.Duration {
	if len(points) == 0 {
		return 0
	}
	return nanoseconds(points[0].GetTimeUnixNano())
}

func nanoseconds(t uint64) time.Duration { return time.Duration(min(t, math.MaxInt64/2)) }

func earliestStarts[P dataPoint](points []P) map[time.Duration]time.Duration {
	earliest := map[time.Duration]time.Duration{}
	for _, p := range points {
		if start, at := nanoseconds(p.GetStartTimeUnixNano()), nanoseconds(p.GetTimeUnixNano()); start != 0 {
			earliest[at] = min(cmp.Or(earliest[at], start), start)
		}
	}
	return earliest
}

// earliestStartOf returns the earliest start time among a resource's points. Those that have none are left out.
func earliestStartOf(rm *metricspb.ResourceMetrics) time.Duration {
	earliest := nanoseconds(math.MaxUint64)
	for _, sm := range rm.GetScopeMetrics() {
		for _, m := range sm.GetMetrics() {
			lowerToStarts(&earliest, m.GetGauge().GetDataPoints())
			lowerToStarts(&earliest, m.GetSum().GetDataPoints())
			lowerToStarts(&earliest, m.GetHistogram().GetDataPoints())
			lowerToStarts(&earliest, m.GetExponentialHistogram().GetDataPoints())
		}
	}
	return earliest
}

func lowerToStarts[P dataPoint](earliest *time.Duration, points []P) {
	for _, p := range points {
		if start := nanoseconds(p.GetStartTimeUnixNano()); start != 0 {
			*earliest = min(*earliest, start)
		}
	}
}
