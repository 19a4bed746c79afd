package rollcall

import (
	"slices"

	"peerstat/internal/figures/roll"
	"peerstat/internal/figures/summary"
	"peerstat/internal/figures/total"
)

func (v *version) isAbridged() bool { return v.total != nil && v.total.IsAbridged() }

// headlineOf returns a first version of the headline, abridged if the fleet has many regions.
func (r *round) headlineOf(recounts int, whole *summary.Summary, rows []total.Region, rolls roll.Book) (*version, error) {
	census := r.h.Roster.Census(r.Epoch, rows, rolls)
	// Parts that each decode may add up to a summary that does not.
	full, err := total.DecodeFleet(total.NewWithCensus(whole, rows, census).Bytes())
	if err != nil {
		return nil, err
	}
	v := &version{recounts: recounts, total: full.Abridge()}
	if v.isAbridged() {
		v.full, v.listings = full, [][]byte{total.AppendListing(nil, rows, census)}
	}
	return v.finish(), nil
}

// reviseHeadline adds a recipe's sum, whose shares are the rows. A node that lacks the full total leaves the census as it is.
func (r *round) reviseHeadline(onto *version, c recipe, whole *summary.Summary, encoded []byte, rows []total.Region) (*version, error) {
	if !onto.isAbridged() {
		recounted := r.h.Roster.Recount(onto.total, onto.summands != nil, rows, c.added)
		return onto.revise(onto.total.AppendRevision(nil, encoded, rows, recounted...))
	}
	var recounted, changed []total.Count
	full := onto.full
	if full != nil {
		var err error
		recounted = r.h.Roster.Recount(full, true, rows, c.added)
		full, err = full.Revise(total.Revision{Supplement: summary.Part{Onto: full.Fingerprint, Summary: whole}, Regions: rows, Counts: recounted})
		if err != nil {
			return nil, err
		}
		changed = onto.total.ChangedCounts(full)
	}
	idleBefore := map[string]int{}
	for _, page := range c.added {
		p := r.bag.pile(page.Region)
		idleBefore[p.name] = p.in.Idle()
	}
	v, err := onto.revise(onto.total.AppendRevision(nil, encoded, onto.total.AbridgeShares(rows, idleBefore), changed...))
	if err != nil {
		return nil, err
	}
	v.full, v.listings = full, append(slices.Clip(onto.listings), total.AppendListing(nil, rows, recounted))
	return v, nil
}

// outgrowsRows reports whether a revision would give a small side's headline the rows of a whole fleet of many regions,
// and the node can make a heavier one afresh, which is abridged.
func (r *round) outgrowsRows(c recipe) bool {
	if c.counted == 0 || r.total.total == nil || r.total.isAbridged() || len(r.bag.piles) <= total.AllListed {
		return false
	}
	return r.freshRecipe().counted > r.rank.counted
}
