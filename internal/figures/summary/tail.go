package summary

import (
	"math"

	"peerstat/internal/figures/sketch"
)

// Tail is a group's highest readings: those from one of its quantiles up.
type Tail struct {
	// From is the quantile's value. Of a histogram it is the lower end of the quantile's bucket, which is not itself in the tail.
	From float64
	// From Least to Most readings are in the tail.
	Least, Most uint64

	above float64
}

// Tail returns the readings from the q-quantile of those that are known to belong to the group, or nil if none is.
func (g *Group) Tail(q float64) *Tail {
	if g.weight.isZero() {
		return nil
	}
	at := g.Figures.Quantile(q)
	t := &Tail{From: at.Value, above: justBelow(at.Value)}
	if _, bucketed := g.unpacked().(*bucketDigest); bucketed {
		t.From, t.above = at.Low, at.Low
	}
	t.Least, t.Most = g.values().above(t.above)
	t.Most += g.unknownAbove(t.above)
	return t
}

// ShareOf returns the share of the tail that belongs to a part of its group. The estimate counts only known readings.
func (t *Tail) ShareOf(g *Group) sketch.Share {
	least, most := g.values().above(t.above)
	share := sketch.Share{Low: fraction(least, t.Most), High: t.AtMost(most + g.unknownAbove(t.above))}
	share.Value = min(max(fraction(least+most, t.Least+t.Most), share.Low), share.High)
	return share
}

// HeightOf ranks a part of the tail's group by its share.
func (t *Tail) HeightOf(g *Group) Height { return Height{high: t.ShareOf(g).Value} }

// AtMost returns the largest share of the tail that n of its readings can be.
func (t *Tail) AtMost(n uint64) float64 { return fraction(n, t.Least) }

func fraction(n, of uint64) float64 { return math.Min(float64(n)/float64(max(of, 1)), 1) }
