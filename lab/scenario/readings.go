package scenario

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"time"
)

// Values is the kind of numbers that nodes read.
type Values string

// The kinds of values.
const (
	// Latencies are log-normal around a median that differs by region. One node
	// in 200 is busy: it is four times as slow and serves 50 times the requests.
	Latencies Values = "latencies"
	// Ties are drawn from four values.
	Ties Values = "ties"
	// Wild gauges have either sign and span 200 orders of magnitude. Wild counters reach 2^63.
	Wild Values = "wild"
)

// Plain returns the names of the metrics that have no labels.
func (s *Scenario) Plain() []string {
	names := slices.Concat(s.Gauges, s.Counters, s.Distributions)
	if s.LoadEvery > 0 {
		names = append(names, LoadCounter)
	}
	if s.Clients > 0 {
		names = append(names, ClientSet)
	}
	return names
}

// WriteTime returns when the node's readings for an epoch are written: near the middle of the window.
func (s *Scenario) WriteTime(node int, epoch int64) time.Duration {
	return s.Calendar().Open(epoch) + s.Epoch*3/10 + s.roll(forWrite, uint64(node), uint64(epoch)).upTo(s.Epoch*3/10)
}

// Readings returns the gauges and counters that the node writes in an epoch.
func (s *Scenario) Readings(node int, epoch int64) (gauges map[string]float64, counters map[string]uint64) {
	gauges, counters = make(map[string]float64, len(s.Gauges)), make(map[string]uint64, len(s.Counters))
	for i, name := range s.Gauges {
		if v, ok := s.Gauge(node, epoch, i); ok {
			gauges[name] = v
		}
	}
	for i, name := range s.Counters {
		if v, ok := s.Counter(node, epoch, i); ok {
			counters[name] = v
		}
	}
	return gauges, counters
}

// Observed returns the distributions that the node writes in an epoch, beside its Readings.
func (s *Scenario) Observed(node int, epoch int64) map[string][]float64 {
	observed := make(map[string][]float64, len(s.Distributions))
	for i, name := range s.Distributions {
		if values := s.Observations(node, epoch, i); values != nil {
			observed[name] = values
		}
	}
	return observed
}

// Gauge returns the node's reading of Gauges[metric], if it has one.
func (s *Scenario) Gauge(node int, epoch int64, metric int) (float64, bool) {
	d := s.roll(forReading, uint64(node), uint64(epoch)<<20|uint64(metric)<<1)
	if d.chance(s.Sparse) {
		return 0, false
	}
	return s.value(d, s.median(node, metric)), true
}

// Counter returns the node's reading of Counters[metric], if it has one.
func (s *Scenario) Counter(node int, epoch int64, metric int) (uint64, bool) {
	d := s.roll(forReading, uint64(node), uint64(epoch)<<20|uint64(metric)<<1|1)
	if d.chance(s.Sparse) {
		return 0, false
	}
	switch s.Values {
	case Ties:
		return d.Uint64() % 4, true
	case Wild:
		return d.Uint64() >> 1, true
	}
	median := 1000 * s.roll(forRegionValue, uint64(s.Nodes[node].Place), ^uint64(metric)).logNormal(0.5)
	if s.busy(node) {
		median *= 50
	}
	return uint64(median * d.logNormal(0.6)), true
}

// Observations returns what the node observes of Distributions[metric]: 100 values on average, or none.
func (s *Scenario) Observations(node int, epoch int64, metric int) []float64 {
	d := s.roll(forObservations, uint64(node), uint64(epoch)<<20|uint64(metric))
	if d.chance(s.Sparse) {
		return nil
	}
	return s.observe(d, s.median(node, metric))
}

func (s *Scenario) observe(d *dice, median float64) []float64 {
	values := make([]float64, 1+d.Uint64()%199)
	for i := range values {
		values[i] = s.value(d, median)
		if s.Values == Latencies {
			values[i] = math.Round(values[i]*1000) / 1000 // timers give microseconds
		}
	}
	return values
}

// median is the middle of a node's latencies.
func (s *Scenario) median(node, metric int) float64 {
	median := 40 * s.roll(forRegionValue, uint64(s.Nodes[node].Place), uint64(metric)).logNormal(0.5)
	if s.busy(node) {
		median *= 4
	}
	return median
}

func (s *Scenario) value(d *dice, median float64) float64 {
	switch s.Values {
	case Ties:
		return float64(d.Uint64() % 4)
	case Wild:
		return (d.unit() - 0.5) * math.Pow(10, 200*d.unit()-100)
	}
	return median * d.logNormal(0.5)
}

func (s *Scenario) busy(node int) bool { return s.roll(forBusy, uint64(node), 0).chance(1.0 / 200) }

// metricNames returns n names. The first is plain; the others are as long as a name may be.
func metricNames(first string, n int) []string {
	const longest = 100
	var names []string
	for i := range n {
		name := first
		if i > 0 {
			// Hex filler, so that the names neither share a long prefix nor compress well.
			var b strings.Builder
			fmt.Fprintf(&b, "%s_%d_", first, i)
			for d := (dice{uint64(i)<<8 | uint64(first[0])}); b.Len() < longest; {
				fmt.Fprintf(&b, "%x", d.Uint64())
			}
			name = b.String()[:longest]
		}
		names = append(names, name)
	}
	return names
}
