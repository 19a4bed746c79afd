package summary

import (
	"cmp"
	"math"
	"slices"
)

// contender is a group that may be listed.
type contender struct {
	labels Labels
	// known are the series that are known to belong to it.
	known []*Series
	// atWorst is set if those are the readings of its worst epochs, as a node's are. It then ranks by the least that its quantile
	// can be, and mayReach is the rank of the known readings alone.
	atWorst  bool
	mayReach *Height

	weight uint128
	height Height
	// sure is set if the known readings are enough to bound from below the quantile that sorts it.
	sure bool
}

// inTail bounds how many of the known readings are in a tail.
func (c *contender) inTail(t *Tail) (least, most uint64) {
	for _, s := range c.known {
		from, to := s.values().above(t.above)
		least, most = least+from, most+to
	}
	return least, most
}

// grouper knows what contenders may lack.
type grouper interface {
	groupOf(c *contender) Group
	missing(group Labels, above float64) uint128
}

// list puts the first contenders in Groups, in the order asked for, and returns the others.
func (s *Selection) list(all []contender, of grouper, kind Kind, ask Ask) (rest []*contender) {
	order := make([]*contender, len(all))
	for i := range all {
		c := &all[i]
		order[i] = c
		for _, known := range c.known {
			c.weight = c.weight.plus(known.weight)
		}
		switch {
		case kind == Set:
			c.height.high = float64(new(of.groupOf(c)).Distinct().Value)
		case s.Tail != nil && ask.SortByTail:
			least, most := c.inTail(s.Tail)
			c.height.high = float64(least + most)
		case kind.HasQuantiles() && ask.Sort != nil:
			g := of.groupOf(c)
			c.height, c.sure = g.Height(*ask.Sort), g.unknown() == 0 || g.lowestRank(*ask.Sort) > 0
			if c.atWorst && g.unknown() > 0 {
				c.mayReach = new(c.height)
				c.height = g.Height(max(g.lowestRank(*ask.Sort), 0))
			}
		}
	}
	slices.SortFunc(order, (*contender).compare)
	s.Groups = make([]Group, min(cmp.Or(max(ask.Top, 0), len(all)), len(all)))
	for i, c := range order {
		if above := min(i, len(s.Groups)) - 1; above >= 0 && c.mayReach != nil && c.mayReach.Compare(order[above].height) > 0 {
			s.Underrated = true
		}
		if i < len(s.Groups) {
			s.Groups[i] = of.groupOf(c)
		} else if s.Tail != nil {
			_, most := c.inTail(s.Tail)
			s.Unlisted = max(s.Unlisted, most+of.missing(c.labels, s.Tail.above).lo)
		}
	}
	return order[len(s.Groups):]
}

func (c *contender) compare(other *contender) int {
	if c.sure != other.sure || c.height != other.height {
		if order := cmp.Or(oneIf(other.sure)-oneIf(c.sure), other.height.Compare(c.height)); order != 0 {
			return order
		}
	}
	if c.weight != other.weight {
		return other.weight.compare(c.weight)
	}
	return c.labels.Compare(other.labels)
}

// Height ranks readings by one quantile. Where buckets allow it no value, it goes by the top of its bracket and then the bottom.
type Height struct{ high, low float64 }

// Height returns the rank of the readings by their q-quantile. Having none is the lowest.
func (f *Figures) Height(q float64) Height {
	if f.weight.isZero() {
		return Height{math.Inf(-1), math.Inf(-1)}
	}
	got := f.Quantile(q)
	if got.HasValue {
		return Height{got.Value, got.Value}
	}
	return Height{got.High, got.Low}
}

// Compare returns -1, 0 or 1 as h is below, level with or above other.
func (h Height) Compare(other Height) int {
	return cmp.Or(cmp.Compare(h.high, other.high), cmp.Compare(h.low, other.low))
}
