package httpapi

import (
	"hash/maphash"
	"maps"
	"strings"
	"sync"
	"time"

	"peerstat/internal/figures/summary"
	"peerstat/internal/ingest/relabel"
)

// maxGauges bounds the gauge series that are remembered, well above what a node keeps apart.
const maxGauges = 1 << 15

// dropper applies --drop-label to writes. Gauges do not add up, so two series that it makes one
// within an epoch's length are marked incomplete.
type dropper struct {
	rules relabel.Rules
	epoch time.Duration
	seed  maphash.Seed

	mu     sync.Mutex
	gauges map[uint64]origin // by the hash of the name and the labels kept
	swept  time.Time
}

func newDropper(labels relabel.Patterns, epoch time.Duration) *dropper {
	return &dropper{rules: relabel.Rules{DropLabels: labels}, epoch: epoch, seed: maphash.MakeSeed(), gauges: map[uint64]origin{}}
}

// origin is the series that last wrote to a gauge.
type origin struct {
	labels           uint64
	written, clashed time.Time
}

// partKey is what the metrics of one batch have in common.
type partKey struct {
	labels summary.Labels
	input  summary.Input
}

// apply returns the batches, split wherever their metrics keep different labels.
func (d *dropper) apply(batches []*summary.Batch, now time.Time) []*summary.Batch {
	if len(d.rules.DropLabels) == 0 {
		return batches
	}
	out := make([]*summary.Batch, 0, len(batches))
	for _, b := range batches {
		parts := map[partKey]*summary.Batch{}
		part := func(metric string) *summary.Batch {
			key := partKey{labels: d.kept(metric, b.Labels)}
			if d.rules.MayMerge(metric) {
				key.input = summary.ByHTTP
			}
			if parts[key] == nil {
				parts[key] = &summary.Batch{Labels: key.labels, Input: key.input}
				out = append(out, parts[key])
			}
			return parts[key]
		}
		for name, v := range b.Gauges {
			if p := part(name); d.clashes(name, b.Labels, p.Labels, now) {
				p.Incomplete = append(p.Incomplete, summary.Key{Kind: summary.Gauge, Name: name})
			} else {
				put(&p.Gauges, name, v)
			}
		}
		for name, v := range b.Counters {
			put(&part(name).Counters, name, v)
		}
		for name, v := range b.Distributions {
			put(&part(name).Distributions, name, v)
		}
		for name, v := range b.Weighted {
			put(&part(name).Weighted, name, v)
		}
		for name, v := range b.Sets {
			put(&part(name).Sets, name, v)
		}
		if len(b.Missing) > 0 || b.Promise != nil { // Neither depends on labels.
			out = append(out, &summary.Batch{Missing: b.Missing, Promise: b.Promise})
		}
	}
	return out
}

func put[V any](m *map[string]V, name string, v V) {
	if *m == nil {
		*m = map[string]V{}
	}
	(*m)[name] = v
}

func (d *dropper) kept(metric string, labels summary.Labels) summary.Labels {
	var dropped []string
	for name := range labels.All() {
		sent := name
		if plain := strings.TrimPrefix(name, "exported_"); summary.ExportedName(plain) == name {
			sent = plain
		}
		if !d.rules.KeepsLabel(metric, sent) {
			dropped = append(dropped, name)
		}
	}
	return labels.Without(dropped...)
}

// clashes notes a write to a gauge, and reports whether another series may have written to it in this epoch.
func (d *dropper) clashes(name string, sent, kept summary.Labels, now time.Time) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	recent := func(t time.Time) bool { return now.Sub(t) <= d.epoch }
	if !recent(d.swept) {
		maps.DeleteFunc(d.gauges, func(_ uint64, o origin) bool { return !recent(o.written) })
		d.swept = now
	}
	series, from := maphash.String(d.seed, name+kept.String()), maphash.Comparable(d.seed, sent)
	o, known := d.gauges[series]
	if !known && len(d.gauges) == maxGauges {
		return sent != kept
	}
	if o.labels != from && recent(o.written) {
		o.clashed = now
	}
	d.gauges[series] = origin{from, now, o.clashed}
	return recent(o.clashed)
}
