package summary

import (
	"sync"

	"peerstat/internal/base/wire"
	"peerstat/internal/figures/distinct"
)

// setKind counts different members. A set's weight is the number of members written, repeats included. Unlike the
// distinct count that adds up exactly, and it bounds the members that folding can have taken from a group.
type setKind struct{}

func (setKind) count(b *Batch) int { return len(b.Sets) }

func (setKind) list(ws []write, b *Batch) []write {
	for name := range b.Sets {
		ws = append(ws, write{Key: Key{Set, name}})
	}
	return ws
}

func (setKind) complete(w *write, b *Batch) error { return w.include(b.Sets[w.Name]) }

// include is the last to see the members, so that they reach neither the log nor a peer.
func (w *write) include(members []string) error {
	w.amount = uint64(len(members))
	var all distinct.Builder
	for _, member := range members {
		all.Add(member)
	}
	w.more = &setDigest{written: w.amount, sketch: all.Sketch()}
	return w.checkRoom(0)
}

func (setKind) appendWrite(b []byte, w *write) []byte { return w.more.digest().append(b) }

func (setKind) readWrite(r *wire.Reader, w *write) {
	d := readSet(r)
	w.amount, w.more = d.written, d
}

func (setKind) freeze(c *cell) (uint64, digest) { return c.amount, c.collector.digest() }

func (setKind) readFigures(r *wire.Reader, _ bool) (uint128, digest) {
	d := readSet(r)
	return uint128{lo: d.written}, d
}

// setCollector is a series' collector.
type setCollector struct {
	written uint64
	members distinct.Builder
}

func (c *setCollector) addTo(series collector) collector { return c.frozen().addTo(series) }

func (c *setCollector) digest() digest { return c.frozen() }

func (c *setCollector) frozen() *setDigest {
	return &setDigest{written: c.written, sketch: c.members.Sketch()}
}

// setDigest is a set's digest, and the collector of one write.
type setDigest struct {
	written uint64
	sketch  distinct.Sketch

	once     sync.Once
	estimate distinct.Estimate
}

func (d *setDigest) addTo(series collector) collector {
	to := orNew[setCollector](series)
	to.written += d.written
	to.members.AddSketch(d.sketch)
	return to
}

func (d *setDigest) append(b []byte) []byte { return d.sketch.Append(uint128{lo: d.written}.append(b)) }

func readSet(r *wire.Reader) *setDigest {
	return &setDigest{written: r.Uvarint(), sketch: distinct.Read(r)}
}

func (d *setDigest) digest() digest        { return d }
func (d *setDigest) size() int             { return 2 + d.sketch.Size() }
func (d *setDigest) entries() int          { return d.sketch.Size() / 48 }
func (d *setDigest) pack() digest          { return d }
func (d *setDigest) unpack() digest        { return d }
func (d *setDigest) prune(_, _ int) digest { return d }

func (*setDigest) merge(parts []*Figures) digest {
	sum := new(setCollector)
	for _, p := range parts {
		if d, ok := p.unpacked().(*setDigest); ok {
			d.addTo(sum)
		}
	}
	return sum.frozen()
}

// Distinct returns the number of a set's different members, and zeros for other kinds.
func (f *Figures) Distinct() distinct.Estimate {
	d, ok := f.unpacked().(*setDigest)
	if !ok {
		return distinct.Estimate{}
	}
	d.once.Do(func() { d.estimate = d.sketch.Estimate().AtMost(d.written) })
	return d.estimate
}

// Distinct estimates the members that are known to belong to the group. Its High allows for all that folding may have taken.
func (g *Group) Distinct() distinct.Estimate {
	e := g.Figures.Distinct()
	if g.Short() {
		e.High = max(e.Value, min(e.High+g.atMost().lo-g.weight.lo, g.metric.Distinct().High))
	}
	return e
}
