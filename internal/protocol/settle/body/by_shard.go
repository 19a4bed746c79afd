package body

import (
	"errors"

	"peerstat/internal/figures/summary"
	"peerstat/internal/protocol/settle"
)

// encodeSum returns the encoding of what add makes of some rows' periods. If those have very many metrics, it has
// add make each metric shard apart. Only rows below a block's have more than one.
func encodeSum(rows []settle.Row, wanted selection, add func(selection) (*Body, error)) ([]byte, error) {
	wanted.few = len(rows) > 0 && rows[0].Level < settle.Block
	sum, err := add(wanted)
	if !errors.Is(err, summary.ErrManyMetrics) {
		return encode(sum, err)
	}
	var shards summary.EncodedShards
	for i := range settle.MetricShards {
		wanted.few, wanted.shards = false, []int{i}
		if sum, err = add(wanted); err != nil {
			return nil, err
		}
		if sum.period == nil {
			return nil, errReadOnly
		}
		if err = shards.Add(sum.period, i); err != nil {
			return nil, err
		}
	}
	if encoded := shards.Append(sum.encodeHead()); sum.quarters == nil || len(encoded) <= mostWithQuarters {
		return encoded, nil
	}
	if err = shards.DropQuarters(); err != nil {
		return nil, err
	}
	return shards.Append(sum.encodeHead()), nil
}

// adding returns a sum of periods for fold. It fails with summary.ErrManyMetrics if few are wanted, and the sum has more.
func (wanted selection) adding(add func(...*summary.Period) (*summary.Period, error)) func([]*Body) (*Body, error) {
	return func(parts []*Body) (*Body, error) {
		sum, err := sumWith(add, parts)
		if err == nil && wanted.few && sum.period.Metrics() > summary.ManyMetrics {
			return nil, summary.ErrManyMetrics
		}
		return sum, err
	}
}

// Split implements settle.Figures.
func (f Figures) Split(encoded []byte) (parts [settle.MetricShards][]byte, err error) {
	defer f.Turns.Take(len(encoded))()
	b, err := decode(encoded, summary.Wanted{Quarters: true, Few: true})
	if err == nil {
		return b.Split()
	}
	if !errors.Is(err, summary.ErrManyMetrics) {
		return parts, err
	}
	for i := range parts {
		if b, err = decode(encoded, summary.Wanted{Quarters: true, Shards: []int{i}}); err != nil {
			return parts, err
		}
		some, err := b.Split()
		if parts[i] = some[i]; err != nil {
			return parts, err
		}
	}
	return parts, nil
}
