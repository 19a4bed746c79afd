package body

import (
	"peerstat/internal/base/ident"
	"peerstat/internal/base/wire"
	"peerstat/internal/figures/summary"
	"peerstat/internal/protocol/settle"
)

// A period has less than the total that it is made from. So a series shard's live row holds its metric shard of the total itself, and an old
// epoch can be read from it exactly. It opens with seriesShardMark, which no other body does, and a body that has only the counts.
const seriesShardMark = 0

// SplitSeriesShard returns the bodies of the live rows of a series shard's total.
func SplitSeriesShard(total *summary.Summary, expects summary.Expectation) [settle.MetricShards][]byte {
	counts := Live(total, expects)
	counts.period = summary.Answered(&summary.Summary{Head: total.Head}, expects)
	bodies, _ := counts.Split() // It has a period.
	for i, part := range total.Split(settle.MetricShards) {
		if bodies[i] != nil {
			bodies[i] = part.Append(wire.AppendBytes([]byte{seriesShardMark}, bodies[i]))
		}
	}
	return bodies
}

func isSeriesShard(encoded []byte) bool { return len(encoded) > 0 && encoded[0] == seriesShardMark }

// PeekSeriesShard is ReadSeriesShard for only the head of the total.
func PeekSeriesShard(encoded []byte) (head summary.Head, counts *Body, err error) {
	counts, rest, err := cutSeriesShard(encoded)
	if err == nil {
		head, err = summary.DecodeHead(rest)
	}
	return head, counts, err
}

func cutSeriesShard(encoded []byte) (counts *Body, total []byte, err error) {
	r := wire.NewReader(fullest(encoded))
	mark, inner := r.Byte(), r.Bytes(len(encoded))
	if mark != seriesShardMark || isSeriesShard(inner) {
		return nil, nil, wire.ErrMalformed
	}
	counts, err = Decode(inner)
	return counts, r.Rest(), err
}

// ReadSeriesShard returns the metric shard of a series shard's total that a live row holds, and the row's counts.
func ReadSeriesShard(encoded []byte) (part *summary.Summary, counts *Body, err error) {
	counts, rest, err := cutSeriesShard(encoded)
	if err != nil {
		return nil, nil, err
	}
	if part, err = summary.Decode(rest); err != nil {
		return nil, nil, err
	}
	if first, last := counts.Span(); counts.period == nil || first != last || first != part.Epoch || part.Epochs > 0 || part.Prefix != ident.Fleet {
		return nil, nil, wire.ErrMalformed
	}
	return part, counts, nil
}

// RejoinSeriesShard returns the encoded total that some of its live rows make up, of which there must be at least one.
func (t *Turns) RejoinSeriesShard(rows []settle.Row) ([]byte, error) {
	defer t.Take(bytesOf(rows))()
	parts := make([]*summary.Summary, len(rows))
	for i, row := range rows {
		var err error
		if parts[i], _, err = ReadSeriesShard(row.Body); err != nil {
			return nil, err
		}
	}
	return summary.Rejoin(parts).Append(nil), nil
}

// HasMetricShard reports whether a live total has anything in a metric shard, given its row of shard 0.
func (b *Body) HasMetricShard(metricShard int) bool { return b.live.sent[metricShard] > 0 }

func decodeSeriesShard(encoded []byte, names []string) (*Body, error) {
	part, b, err := ReadSeriesShard(encoded)
	if err == nil {
		b.period = b.period.Filled(part.Select(summary.Named(names)))
	}
	return b, err
}
