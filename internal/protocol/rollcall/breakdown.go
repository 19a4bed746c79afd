package rollcall

import "peerstat/internal/protocol/engine"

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

// sharesOf returns a region's shares of a total that has some of its parts. Those of a headline are left as
// they came from abroad, so that the children that brought them can send them on.
func (r *round) sharesOf(p *pile, parts []*part) (shares []*part) {
	apart := r.lane == engine.Headline && p.region != r.h.Self.ID.Region && len(r.bag.piles) <= maxApartRegions
	for _, next := range parts {
		switch {
		case next.head.Counted == 0:
		case apart && len(next.summands) > 0 && len(next.summands) <= maxShares:
			shares = append(shares, r.sharesOf(p, next.summands)...)
		default:
			shares = append(shares, next)
		}
	}
	return shares
}

// At most maxShares parts stand for their sum, in a fleet of up to maxApartRegions. A breakdown has room for so many.
const maxShares, maxApartRegions = 8, 256
