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

// Sum returns the summary of the shares' nodes in a region, or in the fleet. It fails unless
// every share is of this epoch, inside the cluster, and has no node in common with any other.
// Otherwise it is Merge.
func Sum(epoch int64, into ident.Prefix, shares []Share, established Names) (*Summary, error) {
	var all roll.Book
	parts := make([]*Summary, len(shares))
	for i, s := range shares {
		region := s.Prefix.First().Region
		switch {
		case s.Epoch != epoch:
			return nil, fmt.Errorf("cannot add a summary of epoch %d to epoch %d", s.Epoch, epoch)
		case !into.Holds(s.Prefix) || !s.Covers(region, s.Roll):
			return nil, fmt.Errorf("cannot add a summary of %s to %s: it lies outside, or its roll does not fit it", s.Prefix, into)
		case all.Of(region).Common(s.Roll) > 0:
			return nil, fmt.Errorf("cannot add two summaries of %s that share a node", s.Prefix)
		}
		all.Add(region, s.Roll)
		parts[i] = s.Summary
	}
	return add(epoch, into, parts, established)
}
