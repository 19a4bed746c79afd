package summary

import (
	"errors"
	"slices"

	"peerstat/internal/base/wire"
)

// A period may have 40,000 names of a kind in each metric shard. Those cannot fold, and all together take hundreds of megabytes.
// So such a period is decoded and added up one metric shard at a time, and its shards meet only once they are encoded.

// ManyMetrics is the most that a period should have in memory at once.
const ManyMetrics = 100_000

// ErrManyMetrics says that a period has more.
var ErrManyMetrics = errors.New("a period has too many metrics to be held whole")

// Metrics returns how many the period has.
func (p *Period) Metrics() (n int) {
	for _, shard := range p.slices {
		if shard.figures != nil {
			n += len(shard.figures.Metrics)
		}
	}
	return n
}

// EncodedShards makes the encoding of a period from its metric shards. The result is coarse. The zero value has none yet.
type EncodedShards struct {
	// counts is the period with no figures.
	counts *Period
	shards [MetricShards]encodedShard
}

type encodedShard struct {
	figures, nodes []byte
	// size is what those take of MaxPeriodSize.
	size int
}

// Add takes one metric shard of a period. Each call's period must be the same but for its figures.
// Once all are too large together, the largest give up detail as fitted says.
func (e *EncodedShards) Add(p *Period, shard int) error {
	e.counts = &Period{first: p.first, nodes: p.nodes, covers: p.covers, sure: p.sure, debtors: p.debtors, coarse: true}
	e.set(p.coarsened(), shard)
	room := MaxPeriodSize - len(e.append(nil, 0)) - MetricShards*absencesRoom
	for {
		excess, largest := -room, 0
		for i := range e.shards {
			if excess += e.shards[i].size; e.shards[i].size > e.shards[largest].size {
				largest = i
			}
		}
		if excess <= 0 {
			return nil
		}
		part, err := Wanted{Quarters: true}.Period(e.append(nil, 1<<largest))
		if err != nil {
			return err
		}
		if part.Metrics() == 0 {
			return nil
		}
		size := e.shards[largest].size
		part.shed(min(max(excess, size/8), size/2), plan{window: true, period: true, nodeEpochs: int(p.NodeEpochs())})
		e.set(part, largest)
	}
}

func (e *EncodedShards) set(p *Period, shard int) {
	if e.shards[shard] = (encodedShard{}); !p.Has(shard) {
		return
	}
	s := p.slices[shard].figures
	figures, nodes := s.Append(nil), s.encodeNodes(shard, p.reportersWriter())
	e.shards[shard] = encodedShard{figures, nodes, len(figures) + len(nodes) - len(encodeAmounts(s))}
}

// DropQuarters leaves the counters without their amounts in each quarter of an hour.
func (e *EncodedShards) DropQuarters() error {
	for i := range e.shards {
		part, err := DecodePeriod(e.append(nil, 1<<i))
		if err != nil {
			return err
		}
		e.set(part, i)
	}
	return nil
}

// Append is Period.Append. Add must have been called.
func (e *EncodedShards) Append(b []byte) []byte { return e.append(b, 1<<MetricShards-1) }

// append writes only the metric shards in a mask.
func (e *EncodedShards) append(b []byte, mask int) []byte {
	size := 0
	for i, shard := range e.shards {
		if shard.figures == nil {
			mask &^= 1 << i
		}
		size += (mask >> i & 1) * (16 + len(shard.figures) + len(shard.nodes))
	}
	b = wire.AppendInt(wire.AppendBytes(b, e.counts.appendHead(nil)), mask)
	sure := e.counts.sure.append(nil)
	b = slices.Grow(b, size+len(sure))
	for i, shard := range e.shards {
		if mask&(1<<i) != 0 {
			b = wire.AppendBytes(wire.AppendBytes(wire.AppendInt(b, 0), shard.figures), shard.nodes)
		}
	}
	return append(b, sure...)
}
