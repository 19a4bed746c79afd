package summary

import (
	"fmt"
	"maps"
	"slices"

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
	return h.CoversAll(roll.Book{{Region: region, Roll: r}})
}

// CoversAll is Covers for the rolls of several regions. The head of their sum has a prefix in the first.
func (h Head) CoversAll(rolls roll.Book) bool {
	counted, nodes := 0, 0
	for _, page := range rolls {
		counted, nodes = counted+page.Roll.Counted(), nodes+len(page.Roll)
	}
	return len(rolls) > 0 && h.Prefix != ident.Fleet && h.Prefix.First().Region == rolls[0].Region && h.Counted == counted && h.Idle == nodes-counted
}

// maxAddends is how many series an Adder holds before it adds them up. Decoded, each takes about 100 bytes.
// It does so sooner if their labels have maxMetricLabels bytes.
const maxAddends = 150_000

// Adder adds up the shares of a region or of the fleet as they come, so that they need not all be in memory.
type Adder struct {
	Epoch       int64
	Into        ident.Prefix
	Established Names

	all   map[uint32]roll.Roll
	parts []*Summary
	// series and labels are those of the parts, the latter in bytes.
	series, labels int
}

// Add fails unless the share is of this epoch, inside the cluster, and has no node in common with any other.
func (a *Adder) Add(s Share) error {
	return a.AddRegions(roll.Book{{Region: s.Prefix.First().Region, Roll: s.Roll}}, s.Summary)
}

// AddRegions is Add for a summary of one or more regions, such as a Subtotal.
func (a *Adder) AddRegions(rolls roll.Book, s *Summary) error {
	switch {
	case s.Epoch != a.Epoch:
		return fmt.Errorf("cannot add a summary of epoch %d to epoch %d", s.Epoch, a.Epoch)
	case !a.Into.Holds(s.Prefix) || !s.CoversAll(rolls) || len(rolls) > 1 && a.Into != ident.Fleet:
		return fmt.Errorf("cannot add a summary of %s to %s: it lies outside, or its roll does not fit it", s.Prefix, a.Into)
	case slices.ContainsFunc(rolls, func(p roll.Page) bool { return a.all[p.Region].Common(p.Roll) > 0 }):
		return fmt.Errorf("cannot add two summaries of %s that share a node", s.Prefix)
	}
	if a.series >= maxAddends || a.labels >= maxMetricLabels {
		sofar, err := a.Subtotal()
		if err != nil {
			return err
		}
		a.parts, a.series, a.labels = nil, 0, 0
		a.hold(sofar)
	}
	if a.all == nil {
		a.all = map[uint32]roll.Roll{}
	}
	for _, page := range rolls {
		a.all[page.Region] = a.all[page.Region].Plus(page.Roll)
	}
	a.hold(s)
	return nil
}

func (a *Adder) hold(s *Summary) {
	a.parts, a.series = append(a.parts, s), a.series+s.series()
	for i := range s.Metrics {
		a.labels += s.Metrics[i].labelBytes()
	}
}

// Sum returns the summary of all the shares' nodes, as Merge does.
func (a *Adder) Sum() (*Summary, error) { return add(a.Epoch, a.Into, a.parts, a.Established) }

// Subtotal returns the summary of at least one share, to be added up further. The sum of several regions has no prefix of its own,
// and the fleet's would have it pruned as final. So it has that of the first of its regions.
func (a *Adder) Subtotal() (*Summary, error) {
	first := slices.Min(slices.Collect(maps.Keys(a.all)))
	return add(a.Epoch, ident.ID{Region: first}.Prefix(ident.RegionDepth), a.parts, a.Established)
}
