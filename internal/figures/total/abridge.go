package total

import (
	"bytes"
	"cmp"
	"math/bits"
	"slices"

	"peerstat/internal/base/ident"
	"peerstat/internal/base/wire"
)

// Every node gets the total, so it must not grow with the number of regions. In a fleet of many, only the maker has the full one.
// What travels is abridged: it has the rows of a few regions, and one row for all the others. Both add up to the same fleet.

const (
	// Rest names the row and the count of the regions that have none of their own. It sorts first, and no region can have it.
	// In a full total it has only the places that no known region accounts for.
	Rest = "\x00"
	// AllListed is the most regions of a fleet whose totals travel in full.
	AllListed = 64
	// MaxHubs is how many regions an abridged total lists for their size, and maxLacking how many for the nodes that they lack.
	MaxHubs, maxLacking = 8, 32
)

// Others describes the regions that an abridged total adds up as Rest.
type Others struct {
	// Of the Regions, Missing ones have no node counted, and Short ones fewer than they expect.
	Regions, Missing, Short int
	// Cut is the nodes that the missing ones expect, with the places that no known region accounts for.
	Cut int
}

// HasRest reports whether the total is that of a fleet of many regions. A small side of one may still list all that it knows.
func (t *Total) HasRest() bool { return t.hasRest }

// IsAbridged reports whether some regions have no row, though the total may count their nodes.
func (t *Total) IsAbridged() bool { return t.Others.Regions > 0 }

// Listed is Regions without Rest.
func (t *Total) Listed() []Region { return WithoutRest(t.Regions()) }

// WithoutRest returns those of some sorted rows that are a region's own.
func WithoutRest(rows []Region) []Region {
	if len(rows) > 0 && rows[0].Name == Rest {
		return rows[1:]
	}
	return rows
}

// Cut returns the nodes that are expected in regions of which none is counted, or in no region that is known.
func (t *Total) Cut() (nodes int) {
	for _, r := range t.Regions() {
		if r.Counted == 0 {
			nodes += r.Expected
		} else if r.Name == Rest {
			nodes += t.Others.Cut
		}
	}
	return nodes
}

// Hubs returns, by name, the regions in which every node that has the total has contacts. So roots and replicas are drawn from them.
// They are all the regions, or those of an abridged total that are largest and present.
func (t *Total) Hubs() []Region {
	if !t.IsAbridged() {
		return t.Listed()
	}
	return slices.SortedFunc(slices.Values(hubsOf(t.AsMade().Listed())), Region.Compare)
}

// hubsOf goes only by a size's power of two, so that the hubs stay the same while regions grow.
func hubsOf(rows []Region) []Region {
	return best(rows, MaxHubs, func(r Region) (uint64, bool) {
		return uint64(bits.Len(uint(r.Expected)))<<58 | ident.Mix(uint64(ident.RegionOf(r.Name)), 0, 0)>>6, r.Present() > 0
	})
}

// lackingOf returns the missing regions and then the short ones, each by how many nodes they lack.
// An empty row proves that a roll is empty, so it leaves out a region that shares its id, and so its roll, with another.
func lackingOf(rows []Region) []Region {
	named := map[uint32]int{}
	for _, r := range rows {
		named[ident.RegionOf(r.Name)]++
	}
	return best(rows, maxLacking, func(r Region) (uint64, bool) {
		return uint64(1-min(r.Counted, 1))<<32 | uint64(r.Expected-r.Counted), r.Counted < r.Expected && named[ident.RegionOf(r.Name)] == 1
	})
}

// best returns the n rows that score highest, among those that have a score.
func best(rows []Region, n int, score func(Region) (uint64, bool)) (chosen []Region) {
	type scored struct {
		score uint64
		row   int
	}
	var all []scored
	for i, r := range rows {
		if s, ok := score(r); ok {
			all = append(all, scored{s, i})
		}
	}
	slices.SortFunc(all, func(a, b scored) int { return cmp.Or(cmp.Compare(b.score, a.score), cmp.Compare(a.row, b.row)) })
	for _, s := range all[:min(len(all), n)] {
		chosen = append(chosen, rows[s.row])
	}
	return chosen
}

// Abridge returns a full total as it travels. That is the total itself, unless its census has a count for Rest.
func (t *Total) Abridge() *Total {
	if !t.hasRest || t.IsAbridged() {
		return t
	}
	rows := t.AsMade().Listed()
	rows, census := t.fold(slices.SortedFunc(slices.Values(slices.Concat(hubsOf(rows), lackingOf(rows))), Region.Compare))
	return NewWithCensus(t.Summary(), rows, census)
}

// fold returns a full total's rows and census, with all but some regions added up as Rest.
func (t *Total) fold(listed []Region) ([]Region, []Count) {
	all, counts := t.AsMade().Regions(), t.Census()
	rows, census := []Region{{Name: Rest}}, []Count{CountIn(counts, Rest)}
	census[0].Others = Others{Cut: census[0].Expected}
	for _, c := range counts {
		row := RowIn(all, c.Name)
		switch _, found := findRow(listed, c.Name); {
		case c.Name == Rest:
		case found:
			rows, census = append(rows, row), append(census, c)
		default:
			row.Idle += rows[0].Idle
			rows[0] = rows[0].Plus(row)
			census[0].absorb(c, row)
		}
	}
	return rows, census
}

func (c *Count) absorb(more Count, row Region) {
	c.Expected, c.Stopped, c.Relieved, c.Departed = c.Expected+more.Expected, c.Stopped+more.Stopped, c.Relieved+more.Relieved, c.Departed+more.Departed
	c.Replaced, c.Voteless = c.Replaced+more.Replaced, c.Voteless+more.Voteless
	c.Others.Regions += min(row.Expected, 1)
	if row.Counted == 0 && row.Expected > 0 {
		c.Others.Missing, c.Others.Cut = c.Others.Missing+1, c.Others.Cut+row.Expected
	} else if row.Counted < row.Expected {
		c.Others.Short++
	}
}

// AbridgeShares returns a revision's shares with those of the regions that have no row added up as Rest's.
// It needs the idle nodes that each of those had before.
func (t *Total) AbridgeShares(shares []Region, idleBefore map[string]int) []Region {
	rows := t.Regions()
	abridged := []Region{{Name: Rest, Idle: RowIn(rows, Rest).Idle}}
	for _, share := range shares {
		if _, found := findRow(rows, share.Name); found {
			abridged = append(abridged, share)
		} else {
			share.Idle += abridged[0].Idle - idleBefore[share.Name]
			abridged[0] = abridged[0].Plus(share)
		}
	}
	if len(abridged) > len(shares) {
		return shares
	}
	return abridged
}

// ChangedCounts returns the counts that a revision must give an abridged total, to make it that of a later full one.
func (t *Total) ChangedCounts(full *Total) []Count {
	before := t.Census()
	_, census := full.fold(t.AsMade().Listed())
	return slices.DeleteFunc(census, func(c Count) bool { return c == CountIn(before, c.Name) })
}

// listingTag opens a listing. No summary begins with it, so listings can travel among the regions' summaries.
const listingTag = "\x00\xff"

// IsListing tells what AppendListing wrote from an encoded summary.
func IsListing(b []byte) bool { return bytes.HasPrefix(b, []byte(listingTag)) }

// AppendListing appends the rows that were heard and the counts, of a full total or of a revision of one.
func AppendListing(b []byte, heard []Region, counts []Count) []byte {
	b = wire.AppendInt(append(b, listingTag...), len(heard))
	for _, r := range heard {
		b = r.Append(b)
	}
	return appendCounts(b, counts, heard, true)
}

// Unabridge returns the full total that an abridged one stands for, from the listings of its first version and of each revision.
// It skips other pieces, and fails unless the two count the same number of nodes.
func (t *Total) Unabridge(listings [][]byte) (*Total, error) {
	var rows []Region
	var census []Count
	for _, listing := range listings {
		if !IsListing(listing) {
			continue
		}
		r := wire.NewReader(listing[len(listingTag):])
		shares := make([]Region, r.Int(min(ident.MaxRegions, r.Len())))
		for i := range shares {
			shares[i] = ReadRegion(r)
		}
		counts := readCountList(r, shares, true)
		if r.Err() != nil || len(census) > 2*ident.MaxRegions || len(rows) > ident.MaxRegions {
			return nil, wire.ErrMalformed
		}
		rows, census = withShares(rows, shares), withCounts(census, counts)
	}
	counted := 0
	for _, row := range rows {
		counted += row.Counted
	}
	if counted != t.Counted {
		return nil, wire.ErrMalformed
	}
	return assemble(t.Summary(), rows, census)
}
