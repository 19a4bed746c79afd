package sim

import (
	"errors"
	"fmt"
	"maps"
	"math"

	"peerstat/internal/figures/summary"
	"peerstat/lab/check"
	"peerstat/lab/scenario"
)

// write gives the node its readings without naming the epoch, as a feeder that trusts the agent's clock does.
func (m *machine) write(epoch int64) {
	w := m.shard.world
	var batch summary.Batch
	batch.Gauges, batch.Counters = w.s.Readings(m.index, epoch)
	batch.Distributions = w.s.Observed(m.index, epoch)
	batch.Sets = m.sets(epoch)
	receipt, err := m.node.Record(m.clock(), nil, append(w.labelledBatches(m.index, epoch), &batch)...)
	if err == nil {
		m.life.Writes = append(m.life.Writes, check.Write{For: epoch, Epoch: receipt.Epoch - w.base, Counted: receipt.Counted})
	} else if m.life.Quitting == 0 && (!errors.Is(err, summary.ErrOverflow) || !m.overflows(batch.Counters)) {
		m.fail(fmt.Errorf("the readings were refused: %w", err))
	}
	m.rearm(m.shard.now)
}

// overflows reports whether these counters take a total of the node's open epoch past 2^63-1.
// They can when a wrong clock puts two of the scenario's epochs into one of the node's.
func (m *machine) overflows(counters map[string]uint64) bool {
	w, totals := m.shard.world, map[string]uint64{}
	maps.Copy(totals, counters)
	open := m.node.Status(m.clock()).Epoch - w.base
	for _, write := range m.life.Writes {
		if write.Epoch != open {
			continue
		}
		_, earlier := w.s.Readings(m.index, write.For)
		for name, n := range earlier {
			totals[name] += n
			if totals[name] > math.MaxInt64 {
				return true
			}
		}
	}
	return false
}

// load adds one to the scenario's load counter.
func (m *machine) load() {
	receipt, err := m.node.Record(m.clock(), nil, &summary.Batch{Counters: map[string]uint64{scenario.LoadCounter: 1}})
	switch {
	case err == nil && receipt.Counted:
		m.life.Confirm(receipt.Epoch - m.shard.world.base)
	case err != nil && m.life.Quitting == 0:
		m.fail(fmt.Errorf("a write was refused: %w", err))
	}
	m.rearm(m.shard.now)
}
