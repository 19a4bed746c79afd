package scrape

// This file keeps an epoch from getting more than its length of a series' growth, as after a late scrape or from a source that renews its samples seldom.

import (
	"time"

	"peerstat/internal/figures/histogram"
	"peerstat/internal/figures/summary"
	"peerstat/internal/ingest/growth"
)

// excess is growth of a series that no epoch has had room for yet, and the time in which it grew.
type excess struct {
	ref *summary.Ref
	growth.Total
	span time.Duration
}

type carryKey struct {
	*target
	id uint64
}

// add gives the epoch at most its length of a series' growth, and carries the rest to the next.
func (v *visit) add(m *growth.Metric, s *series, grown growth.Total, span time.Duration) {
	key, tolerance := carryKey{v.target, s.id}, v.tolerance(s.stamp != 0)
	if before, held := v.carried[key]; held && (span-v.length).Abs() > tolerance { // A series that is in step again will never have room.
		grown = growth.Total{Value: grown.Value + before.Value, Buckets: histogram.Merge(grown.Buckets.Unpack(), before.Buckets.Unpack()).Pack(), Sum: grown.Sum + before.Sum}
		span += before.span
		delete(v.carried, key)
		m.Flag()
	}
	if span > v.length+tolerance && grown.Value > 0 {
		rest := excess{ref: s.ref, span: span - v.length}
		grown, rest.Total = v.splitter.Split(grown, float64(v.length)/float64(span))
		v.carries[key] = rest
		m.Flag()
	}
	m.Add(s.ref, grown)
}

// recordLate records growth that no epoch will have room for, as of a time.
func (s *Scraper) recordLate(all map[carryKey]excess, at time.Duration) {
	w := growth.NewWrite(growth.Late(s.sink, at, growth.LastEpoch), s.rounder)
	for _, e := range all {
		w.Metric(e.ref.Key).Add(e.ref, e.Total)
		w.Metric(e.ref.Key).Flag()
	}
	_, _ = w.Record() // It fails only if the node takes no more writes.
}
