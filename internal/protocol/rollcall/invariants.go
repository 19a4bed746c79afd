package rollcall

import (
	"fmt"
	"slices"
)

// Invariants returns a check for the simulator to make after every step of the node. In each round:
//
//  1. The node's total is replaced only by a heavier one.
//  2. The node knows of no more nodes in the total than the total counts.
//  3. What is pending is what is held, less what is in the total or withheld.
//  4. Every table is within its ceiling.
//
// The check changes nothing in the engine, and the agent never makes it.
func (e *Engine) Invariants() func() error {
	var before, now []sighting
	return func() error {
		before, now = now, before[:0]
		for _, r := range e.rounds {
			last := sighting{round: r}
			at := slices.IndexFunc(before, func(s sighting) bool { return s.round == r })
			if at >= 0 {
				last = before[at]
			}
			now = append(now, sighting{r, r.rank, r.state()})
			if err := last.check(); err != nil {
				return fmt.Errorf("epoch %d, lane %d: %w", r.Epoch, r.lane, err)
			}
		}
		return nil
	}
}

// sighting is a round as it was at the last check.
type sighting struct {
	round *round
	rank  rank
	state state
}

func (last sighting) check() error {
	r := last.round
	if r.rank != last.rank && !r.rank.beats(last.rank) {
		return fmt.Errorf("total %+v was replaced by %+v, which is no heavier", last.rank, r.rank)
	}
	if len(r.ties) > maxTies || len(r.versions) > maxVersions || r.bag.parts > maxParts || r.bag.bytes > maxPartBytes {
		return fmt.Errorf("%d ties, %d versions and %d parts of %d bytes are over a ceiling", len(r.ties), len(r.versions), r.bag.parts, r.bag.bytes)
	}
	if r.state() == last.state {
		return nil
	}
	known := 0
	for _, p := range r.bag.piles {
		known += p.in.Counted()
		if !slices.Equal(p.pending, p.held.Minus(p.in).Minus(p.withheld)) {
			return fmt.Errorf("the %d pending nodes of %s are not those that the total lacks", len(p.pending), p.name)
		}
	}
	if known > r.rank.counted {
		return fmt.Errorf("%d nodes are known to be in a total of %d", known, r.rank.counted)
	}
	return nil
}
