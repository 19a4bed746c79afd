package summary

import (
	"peerstat/internal/base/wire"
	"peerstat/internal/figures/sketch"
)

// gaugeKind keeps a series' last reading in its cell. From the close on it is a spread, as a distribution is.
type gaugeKind struct{}

func (gaugeKind) count(b *Batch) int { return len(b.Gauges) }

func (gaugeKind) list(ws []write, b *Batch) []write {
	for name, v := range b.Gauges {
		ws = append(ws, write{Key: Key{Gauge, name}, gauge: v})
	}
	return ws
}

func (gaugeKind) complete(w *write, _ *Batch) error { return checkValue(w.Key, w.gauge) }

func (gaugeKind) appendWrite(b []byte, w *write) []byte { return appendFloat(b, w.gauge) }

func (gaugeKind) readWrite(r *wire.Reader, w *write) { w.gauge = readFloat(r) }

func (gaugeKind) freeze(c *cell) (uint64, digest) { return 1, &spread{ranks: sketch.One(c.gauge)} }

func (gaugeKind) readFigures(r *wire.Reader, packed bool) (uint128, digest) {
	return readSpread(r, packed)
}
