package growth

import (
	"cmp"
	"math"
	"slices"

	"peerstat/internal/figures/summary"
)

const (
	// dust is the error that sums of decimal fractions may have as floats.
	dust = 1e-6
	// maxCarried bounds the series whose fractions are carried. Past it they all start afresh.
	maxCarried = 50_000
)

// Rounder makes whole numbers of growth, and carries what is left of each series to its next.
type Rounder struct {
	scales  Scales
	carried map[counterSeries]float64
}

type counterSeries struct {
	name   string
	labels summary.Labels
}

// NewRounder returns a rounder that applies the scales.
func NewRounder(scales Scales) *Rounder { return &Rounder{scales, map[counterSeries]float64{}} }

func (r *Rounder) scale(name string, amount float64) float64 {
	return amount * cmp.Or(r.scales[name], 1)
}

// share returns the series of one counter that gain 1, given each one's new fraction. They are as many as
// the fractions add up to, and those that are owed most. So neither a series nor the total drifts.
func (r *Rounder) share(name string, fractions map[summary.Labels]float64) []summary.Labels {
	if len(r.carried)+len(fractions) > maxCarried {
		clear(r.carried)
	}
	type claim struct {
		labels summary.Labels
		owed   float64
	}
	var claims []claim
	var total float64
	for labels, fraction := range fractions {
		owed := r.carried[counterSeries{name, labels}] + fraction
		claims, total = append(claims, claim{labels, owed}), total+owed
	}
	slices.SortFunc(claims, func(a, b claim) int { return cmp.Or(cmp.Compare(b.owed, a.owed), a.labels.Compare(b.labels)) })
	var gainers []summary.Labels
	for _, c := range claims {
		if len(gainers) < int(math.Floor(total+dust)) {
			gainers = append(gainers, c.labels)
			c.owed--
		}
		r.carried[counterSeries{name, c.labels}] = c.owed
	}
	return gainers
}
