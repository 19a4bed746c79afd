package summary

// lateKind is another kind's behaviour, for the readings of a batch that is Late.
type lateKind struct{ behaviour }

func (lateKind) count(*Batch) int { return 0 }

// IsLate reports whether the kind is of growth that belongs to other epochs.
func (k Kind) IsLate() bool { return k.Plain() != k }

// Plain returns the kind of which k is the late growth, or else k.
func (k Kind) Plain() Kind {
	switch k {
	case LateCounter:
		return Counter
	case LateHistogram:
		return Histogram
	case LateDistribution:
		return Distribution
	default:
		return k
	}
}

func (k Kind) late() Kind {
	switch k {
	case Counter:
		return LateCounter
	case Histogram:
		return LateHistogram
	case Distribution:
		return LateDistribution
	default:
		return k
	}
}

// AsLate returns a Late batch with the counters, distributions and histograms that b's methods have added, or nil if there are none.
func (b *Batch) AsLate() (late *Batch) {
	for _, w := range b.prepared {
		if w.Kind = w.Kind.late(); w.Kind.IsLate() && w.effect == adds {
			if late == nil {
				late = &Batch{Labels: b.Labels, Late: true, BestEffort: true}
			}
			late.prepared = append(late.prepared, w)
		}
	}
	return late
}
