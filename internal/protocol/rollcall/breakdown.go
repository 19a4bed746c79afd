package rollcall

import (
	"maps"
	"slices"

	"peerstat/internal/protocol/engine"
)

// Parts implements engine.Lister.
func (e *Engine) Parts(epoch int64, lane engine.Lane) (parts [][]byte) {
	r := e.round(epoch, lane)
	if r == nil {
		return nil
	}
	for _, p := range r.bag.piles {
		for _, held := range p.parts {
			parts = append(parts, held.encoded)
		}
	}
	return parts
}

func countsNobody(p *part) bool { return p.head.Counted == 0 }

// summandsOnto returns the summands and zone sums of the total that a recipe makes, or nil if another node made the one that it revises.
func (c *recipe) summandsOnto(onto *version) (summands map[uint32][]*part, zoneSums []*part) {
	summands = map[uint32][]*part{}
	if onto != nil {
		if onto.summands == nil {
			return nil, nil
		}
		maps.Copy(summands, onto.summands)
		zoneSums = onto.zoneSums
	}
	for _, s := range c.sums {
		summands[s.pile.region] = append(slices.Clip(summands[s.pile.region]), s.result)
	}
	return summands, slices.DeleteFunc(slices.Concat(zoneSums, c.zones.sums), countsNobody)
}

// partsIn returns the parts of a pile that make up a total, and whether it has found them all.
// The largest parts first give the fewest shares, but may overlap those that the total was made of and leave a gap.
func (v *version) partsIn(p *pile) (parts []*part, whole bool) {
	if v.summands != nil {
		return v.summands[p.region], true
	}
	parts, left := p.cover(p.in)
	return parts, left.Counted() == 0
}

// sharesOf returns a region's shares of a total that has some of its parts. They are left as
// they came from abroad, so that the children that brought them can send them on.
func (r *round) sharesOf(p *pile, parts []*part) (shares []*part) {
	apart := p.region != r.h.Self.ID.Region && len(r.bag.piles) <= maxApartRegions
	for _, next := range parts {
		switch {
		case next.head.Counted == 0:
		case apart && len(next.summands) > 0 && len(next.summands) <= maxShares && (r.lane == engine.Headline || !next.savesMuch()):
			shares = append(shares, r.sharesOf(p, next.summands)...)
		default:
			shares = append(shares, next)
		}
	}
	return shares
}

// savesMuch reports whether a sum is shorter than its summands by over a third.
func (p *part) savesMuch() bool {
	apart := 0
	for _, summand := range p.summands {
		apart += len(summand.encoded)
	}
	return 3*len(p.encoded) < 2*apart
}

// At most maxShares parts stand for their sum, in a fleet of up to maxApartRegions. A breakdown has room for so many.
const maxShares, maxApartRegions = 8, 256
