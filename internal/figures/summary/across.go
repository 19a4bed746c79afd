package summary

import "peerstat/internal/base/ident"

// Narrowed returns the fleet's summary of an epoch or a window with only some regions in it, for reading.
// The heads are those of the regions' summaries, and sharesOf returns what those that have one of its metrics have of it.
func (s *Summary) Narrowed(heads []Head, sharesOf func(Key) []*Metric) *Summary {
	part := s.withoutMetrics()
	part.Head = Head{Epoch: s.Epoch, Prefix: ident.Fleet, Epochs: s.Epochs, FirstEpoch: s.FirstEpoch, SeriesShards: s.SeriesShards}
	for _, h := range heads {
		part.Counted, part.Feeding, part.Incomplete = part.Counted+h.Counted, part.Feeding+h.Feeding, part.Incomplete+h.Incomplete
		part.Fingerprint += h.Fingerprint
	}
	for i := range s.Metrics {
		if shares := sharesOf(s.Metrics[i].Key); len(shares) > 0 {
			part.Metrics = append(part.Metrics, combine(shares, plan{fleet: true, read: true}))
		}
	}
	return part
}
