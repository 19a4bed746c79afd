package summary

import "peerstat/internal/base/wire"

// dated says where a metric of a period or a window has readings that no process is counted for. The zero value says nowhere.
type dated struct {
	// from is the first epoch that has any.
	from int64
	// epochs is, in a window, how many missing epochs there are from then on. In a period it is 1.
	epochs int
}

// Filled returns how many of a window's missing epochs the metric speaks for: the first in which it has readings, as after
// a backfill, and all after it.
func (m *Metric) Filled() int { return m.dated.epochs }

func (d dated) or(other dated) dated {
	if d.epochs == 0 || other.epochs > 0 && other.from < d.from {
		return other
	}
	return d
}

// settle turns a period's into its window's, given the periods that have the readings and the census.
func (d dated) settle(own, counter *Period, last int64) (filled dated) {
	for epoch := max(d.from, own.first); d.epochs > 0 && epoch <= last; epoch++ {
		if at(counter, counter.nodes, epoch).counted > 0 {
			continue
		}
		if filled.epochs > 0 {
			filled.epochs++
		} else if at(own, own.nodes, epoch).unanswered > 0 {
			filled = dated{epoch, 1}
		}
	}
	return filled
}

// then returns what d becomes when its window is followed by another, of which so many epochs are missing.
func (d dated) then(next dated, missing int) dated {
	if d.epochs == 0 {
		return next.atMost(missing)
	}
	return dated{d.from, d.epochs + missing}
}

// within returns what d becomes in a census that counts more nodes, and so has fewer missing epochs.
func (d dated) within(whole Census) dated {
	before := int(min(max(d.from-whole.First, 0), int64(whole.Lead)))
	return d.atMost(min(whole.Filled, whole.Missing-before))
}

func (d dated) atMost(epochs int) dated {
	if d.epochs = min(d.epochs, epochs); d.epochs <= 0 {
		return dated{}
	}
	return d
}

// encodeDated returns an entry for each of a metric shard's metrics that has such readings.
func encodeDated(s *Summary) (entries []byte) {
	for i := range s.Metrics {
		if d := s.Metrics[i].dated; d.epochs > 0 {
			entries = wire.AppendInt(wire.AppendInt(wire.AppendInt(entries, i), int(max(d.from-s.FirstEpoch, 0))), d.epochs)
		}
	}
	return entries
}

func readDated(r *wire.Reader, s *Summary) {
	if r.Len() == 0 || len(s.Metrics) == 0 {
		return
	}
	entries := wire.NewReader(r.Bytes(r.Len()))
	for entries.Len() > 0 && entries.Err() == nil {
		m := &s.Metrics[entries.Int(len(s.Metrics)-1)]
		m.dated = dated{s.FirstEpoch + int64(entries.Int(maxEpochs)), entries.Int(maxEpochs)}.atMost(maxEpochs)
	}
	if entries.Err() != nil {
		r.Fail("bad epochs of dated readings")
	}
}
