package series

import (
	"math/bits"

	"peerstat/internal/figures/summary"
	"peerstat/internal/figures/total"
	"peerstat/internal/protocol/engine"
)

// ShardBytes is what a shard's total should come to. Each shard costs every node a few KB an epoch,
// and its busiest nodes send it about ten times.
const ShardBytes = 160 << 10

// Labelled metrics leave the headline once they come to manyBytes, and return at fewBytes. Around
// there a shard costs a node as many bytes as they do, and it always costs more datagrams.
const fewBytes, manyBytes = 4 << 10, 6 << 10

// Shards returns the number of shards that a headline's proposal stands for: none, or a power of two.
func Shards(proposed int) int {
	if proposed <= 0 {
		return 0
	}
	return min(1<<bits.Len(uint(proposed-1)), engine.MaxSeriesShards)
}

// Plan is how the next epoch's metrics should travel. All nodes work it out from the same totals and
// outlines, so they begin the same shards before the close. The zero value plans none.
type Plan struct {
	Shards int
	// epoch is the last that it has learnt from, and size the bytes of that one's shards, if they are known.
	epoch int64
	size  int
	// last is the last total that it has learnt from.
	last *total.Total
	// apart is that of the last Layout.
	apart bool
}

// Layout is how an epoch's metrics travel.
type Layout struct {
	Shards int
	// Apart keeps labelled metrics out of the headline.
	Apart bool
}

// Next returns the layout of an epoch that begins now. Labelled metrics that have become few go
// both ways for one epoch, so the shards end only once a headline has held everything.
func (p *Plan) Next(epoch int64) Layout {
	if p.epoch > epoch || p.last != nil && p.last.Epoch > epoch {
		*p = Plan{} // the clock has been stepped back
	}
	switch last := p.last; {
	case last == nil || last.SeriesShards == 0 && len(last.Bytes()) <= fewBytes:
		p.apart = false
	case last.SeriesShards == 0:
		s := last.Summary()
		p.apart = encodedSize(s)-encodedSize(s.Unlabelled()) > manyBytes
	case p.size > 0:
		rest := p.size - encodedSize(last.Summary().Unlabelled())
		p.apart = rest > manyBytes || p.apart && rest > fewBytes
	}
	if p.apart {
		return Layout{Shards: max(p.Shards, 1), Apart: true}
	}
	return Layout{Shards: p.Shards}
}

func encodedSize(s *summary.Summary) int { return len(s.Append(nil)) }

// Headline takes an epoch's total. A minority's can only show that shards are needed.
func (p *Plan) Headline(t *total.Total) {
	first := t.SeriesShards > 0 && p.Shards == 0
	if t.Epoch < p.epoch || p.last != nil && t.Epoch < p.last.Epoch || !first && !total.Majority(t.Counted, t.Expected) {
		return
	}
	p.last = t
	if first || t.SeriesShards == 0 {
		p.Shards, p.epoch, p.size = Shards(t.SeriesShards), t.Epoch, 0
	}
}

// Measure takes the outlines of all of an epoch's shards, and how many nodes it expects. The number of shards stays while
// their mean size is from a third of shardBytes to one and a half times it, so that it does not swing.
//
// Trouble must not change the plan. So a shard is as large as its largest layer, since each revision
// repeats the labels, and shards that lack most of the fleet can only show that the series have grown.
func (p *Plan) Measure(outlines []engine.Outline, expected, shardBytes int) {
	if len(outlines) == 0 || outlines[0].Epoch < p.epoch {
		return
	}
	n, size, most := len(outlines), 0, true
	for _, o := range outlines {
		size, most = size+o.Largest, most && total.Majority(o.Counted, expected)
	}
	if !most && size <= p.size {
		return
	}
	if size < n*shardBytes/3 || size > n*shardBytes*3/2 {
		n = Shards(size/shardBytes + 1)
	}
	p.Shards, p.epoch, p.size = n, outlines[0].Epoch, size
}
