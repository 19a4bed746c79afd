package past

import (
	"cmp"
	"errors"
	"slices"

	"peerstat/internal/figures/summary"
	"peerstat/internal/protocol/recall"
	"peerstat/internal/protocol/settle"
	"peerstat/internal/protocol/settle/body"
)

// Live rows are read rowsPage epochs at a time, so that neighbouring epochs share a read.
const rowsPage = 8

// fetchFinal fetches a series shard's total from its replicas, who are quick to find and spread over the fleet, or else from its live rows,
// which are on disk. To search in vain takes seconds, so epochs as old as one that only the rows had are read from those first.
func (p *Reader) fetchFinal(q recall.Query, done func([][]byte, error)) {
	epoch := q.Total.Epoch
	if epoch <= p.unheld.epoch && p.Now.Mono < p.unheld.until {
		p.fetchRows(q, func(layers [][]byte, err error) {
			if err == nil {
				done(layers, nil)
				return
			}
			if !errors.Is(err, recall.ErrNotHeld) {
				p.unheld.until = 0
			}
			p.Recall.Fetch(q, done)
		})
		return
	}
	p.Recall.Fetch(q, func(layers [][]byte, unheld error) {
		// In an overload replicas only seem silent. Strain is no test of that, since it outlasts a few late timers by two epochs.
		if l := p.Recall.Link; !errors.Is(unheld, recall.ErrNotHeld) || l.Congested() || l.KeepsPausing() {
			done(layers, unheld)
			return
		}
		p.fetchRows(q, func(layers [][]byte, err error) {
			if err != nil {
				done(nil, unheld)
				return
			}
			p.unheld.epoch, p.unheld.until = max(p.unheld.epoch, epoch|(rowsPage-1)), p.Now.Mono+2*readFor
			done(layers, nil)
		})
	})
}

// fetchRows reads a series shard's total from its live rows, as one layer. Metric shard 0 says which other metric shards there are.
func (p *Reader) fetchRows(q recall.Query, done func([][]byte, error)) {
	p.fetchMetricShard(q, 0, func(first settle.Row, counts *body.Body, failure error) {
		parts, left := []settle.Row{first}, 1
		end := func() {
			switch left--; {
			case left > 0:
			case failure != nil:
				done(nil, failure)
			default:
				p.rejoin(parts, done)
			}
		}
		for _, metricShard := range summary.MetricShardsOf(q.Names) {
			if failure == nil && metricShard > 0 && counts.HasMetricShard(metricShard) {
				left++
				p.fetchMetricShard(q, metricShard, func(part settle.Row, _ *body.Body, err error) {
					parts, failure = append(parts, part), cmp.Or(failure, err)
					end()
				})
			}
		}
		end()
	})
}

func (p *Reader) rejoin(rows []settle.Row, done func([][]byte, error)) {
	var layer []byte
	var err error
	p.Recall.Offload(func() { layer, err = p.rejoining.RejoinSeriesShard(rows) }, func() {
		if err != nil {
			done(nil, err)
		} else {
			done([][]byte{layer}, nil)
		}
	})
}

// readPage reads the page of a history shard's live rows that has an epoch, or only that epoch if the page is too large.
func (p *Reader) readPage(historyShard settle.Shard, epoch int64, done func([]settle.Row, error)) {
	read := func(first, epochs int64, done func([]settle.Row, error)) {
		p.Settled(settle.Query{Shard: historyShard, From: settle.EpochOf(p.Epochs, first).Start, To: settle.EpochOf(p.Epochs, first+epochs).Start, Step: settle.Verbatim}, done)
	}
	read(epoch&^(rowsPage-1), rowsPage, func(rows []settle.Row, err error) {
		if errors.Is(err, settle.ErrTooLarge) {
			read(epoch, 1, done)
		} else {
			done(rows, err)
		}
	})
}

// liveKey returns the key of metric shard 0 of a total's live rows.
func (p *Reader) liveKey(q recall.Query) settle.Key {
	return settle.LiveKey(p.Epochs, q.Total.Epoch, uint8(q.Lane), q.Version)
}

func (p *Reader) fetchMetricShard(q recall.Query, metricShard int, done func(settle.Row, *body.Body, error)) {
	key := p.liveKey(q)
	key.MetricShard = uint8(metricShard)
	p.readPage(key.Shard(), q.Total.Epoch, func(rows []settle.Row, err error) {
		at := slices.IndexFunc(rows, func(row settle.Row) bool { return row.Key == key })
		if at < 0 {
			if metricShard == 0 {
				p.noteSubstitute(key, rows)
			}
			done(settle.Row{}, nil, cmp.Or(err, recall.ErrNotHeld))
			return
		}
		var part summary.Head
		var counts *body.Body
		p.Recall.Offload(func() { part, counts, err = body.PeekSeriesShard(rows[at].Body) }, func() {
			if err == nil && (part.Fingerprint != q.Version || part.Epoch != q.Total.Epoch) {
				err = recall.ErrNotHeld
			}
			done(rows[at], counts, err)
		})
	})
}
