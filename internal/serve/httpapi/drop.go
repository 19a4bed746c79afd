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
	now   func() time.Time

	mu     sync.Mutex
	gauges map[uint64]origin // by the hash of the name and the labels kept
	swept  time.Time
}

func newDropper(labels relabel.Patterns, epoch time.Duration) *dropper {
	return &dropper{rules: relabel.Rules{DropLabels: labels}, epoch: epoch, seed: maphash.MakeSeed(), now: time.Now, gauges: map[uint64]origin{}}
}

// origin is the series that last wrote to a gauge.
type origin struct {
	labels           uint64
	written, clashed time.Time
}

// ref returns the series that a metric's readings go to, if they are sent with these labels.
func (d *dropper) ref(key summary.Key, sent summary.Labels) (*summary.Ref, error) {
	if len(d.rules.DropLabels) > 0 {
		sent = d.kept(key.Name, sent)
	}
	return d.rules.Ref(key, sent, summary.ByHTTP)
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
func (d *dropper) clashes(gauge *summary.Ref, sent summary.Labels) bool {
	if len(d.rules.DropLabels) == 0 {
		return false
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	name, kept, now := gauge.Name, gauge.Labels, d.now()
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
