package summary

import (
	"fmt"

	"peerstat/internal/base/ident"
	"peerstat/internal/figures/roll"
)

// Share is a summary of some nodes of one region, with their roll.
type Share struct {
	Roll roll.Roll
	*Summary
}

// Covers reports whether a head is that of a roll's nodes in a region, as far as its counts show.
func (h Head) Covers(region uint32, r roll.Roll) bool {
	counted := r.Counted()
	return h.Prefix != ident.Fleet && h.Prefix.First().Region == region && h.Counted == counted && h.Idle == len(r)-counted
}

// maxAddends is how many series an Adder holds before it adds them up. Decoded, each takes about 100 bytes.
const maxAddends = 150_000

// Adder adds up the shares of a region or of the fleet as they come, so that they need not all be in memory.
type Adder struct {
	Epoch       int64
	Into        ident.Prefix
	Established Names

	all    roll.Book
	parts  []*Summary
	series int
}

// Add fails unless the share is of this epoch, inside the cluster, and has no node in common with any other.
func (a *Adder) Add(s Share) error {
	region := s.Prefix.First().Region
	switch {
	case s.Epoch != a.Epoch:
		return fmt.Errorf("cannot add a summary of epoch %d to epoch %d", s.Epoch, a.Epoch)
	case !a.Into.Holds(s.Prefix) || !s.Covers(region, s.Roll):
		return fmt.Errorf("cannot add a summary of %s to %s: it lies outside, or its roll does not fit it", s.Prefix, a.Into)
	case a.all.Of(region).Common(s.Roll) > 0:
		return fmt.Errorf("cannot add two summaries of %s that share a node", s.Prefix)
	}
	if a.series >= maxAddends {
		// This sum has no prefix of its own. A region's has it pruned as one that is added up further.
		sofar, err := add(a.Epoch, s.Prefix.First().Prefix(ident.RegionDepth), a.parts, a.Established)
		if err != nil {
			return err
		}
		a.parts, a.series = []*Summary{sofar}, sofar.series()
	}
	a.all.Add(region, s.Roll)
	a.parts, a.series = append(a.parts, s.Summary), a.series+s.series()
	return nil
}

// Sum returns the summary of all the shares' nodes, as Merge does.
func (a *Adder) Sum() (*Summary, error) { return add(a.Epoch, a.Into, a.parts, a.Established) }
