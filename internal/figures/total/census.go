package total

import (
	"math"
	"slices"
	"sort"
	"strings"

	"peerstat/internal/base/ident"
	"peerstat/internal/base/wire"
	"peerstat/internal/figures/summary"
)

// MaxFalls bounds Count.Falls.
const MaxFalls = math.MaxInt32

// Count is what the roster says of one region in a total's epoch. A total's counts are its census.
type Count struct {
	Name string
	// Expected is without clones. Falls is how often it has been lowered, which orders two counts of a region.
	Expected, Falls int
	// Of the expected nodes, Stopped ones have stopped cleanly in an earlier epoch, and Relieved ones are silent
	// and have been followed by a newcomer. A majority need not outnumber either.
	Stopped, Relieved int
	// Departed is how many nodes have lately stopped cleanly, are no longer expected, and have not been replaced.
	Departed int
	// Replaced is how many more have lately stopped cleanly, whose places newcomers have taken.
	Replaced int
	// Voteless is how many of the expected nodes have been silent for so long that a quorum need not outnumber them.
	Voteless int
	// Held is for how many of a quorum's totals Expected has been more than the names that are known, or zero.
	Held int
	// Churn is for how many epochs a region of several roster shards has had nodes that are stopped or departed, up to an hour.
	Churn int
	// Fingerprint is a sum over the keys of the expected nodes. It is zero in most totals, which leave it as it was.
	Fingerprint int
	// Lacking is for how many epochs some of the region's names have been out of reach. Added is how many of the expected nodes
	// were first heard of in that time. Each may be a newcomer, so it has a place of its own.
	// Rest's Lacking is how many of its places no report has accounted for in all of the Held totals.
	Lacking, Added int
	// Shrunk is only for a fleet of many regions. A region's is 1 for an hour after its count has fallen.
	// Rest's is the epochs that remain of the hour after any region has lost its last node, unless those have departed.
	Shrunk int
	// Twins is how often a region has been taken for new while such a fleet had places with no name, one of which may be its own.
	Twins int
	// Others is set only for an abridged total's Rest.
	Others Others
}

func (c *Count) extras() [17]*int {
	return [...]*int{
		&c.Falls, &c.Fingerprint, &c.Stopped, &c.Departed, &c.Relieved, &c.Held, &c.Churn, &c.Lacking, &c.Added,
		&c.Others.Regions, &c.Others.Short, &c.Others.Missing, &c.Others.Cut, &c.Shrunk, &c.Twins, &c.Replaced, &c.Voteless,
	}
}

// Complete returns the rows of the regions that were heard from and of the silent ones, with what a census expects.
// The census has a count for each, and both lists are sorted by name.
func Complete(heard []Region, census []Count) (rows []Region) {
	for _, c := range census {
		row := RowIn(heard, c.Name)
		if row.Expected = max(c.Expected, row.Present()) + row.Clones; row.Expected > 0 {
			rows = append(rows, row)
		}
	}
	return rows
}

// NewWithCensus is New for the rows that Complete returns, and keeps the rest of the census too.
func NewWithCensus(s *summary.Summary, heard []Region, census []Count) *Total {
	rows := Complete(heard, census)
	t := New(s, rows)
	plain := func(c Count) bool { return c == Count{Name: c.Name, Expected: c.Expected} && c.Name != Rest }
	if listed := slices.DeleteFunc(slices.Clone(census), plain); len(listed) > 0 {
		return build(s.Head, t.Expected, appendCounts(t.encoded, listed, rows, false)).noteRest(listed)
	}
	return t
}

func (t *Total) noteRest(counts []Count) *Total {
	if len(counts) > 0 && counts[0].Name == Rest {
		t.hasRest, t.Others = true, counts[0].Others
	}
	return t
}

// Census returns a count for each row, and for the regions that have lately lost their last node. It is sorted by name.
func (t *Total) Census() []Count {
	rows, r := t.readRows()
	census := make([]Count, len(rows))
	for i, row := range rows {
		census[i] = Count{Name: row.Name}
	}
	census = withCounts(census, readCountList(r, rows, false))
	for i := range census {
		row := RowIn(rows, census[i].Name)
		census[i].Expected = max(row.Expected-row.Clones, 0)
	}
	return census
}

// withCounts puts some counts into a census, in place of any that it has of their regions.
func withCounts(census, counts []Count) []Count {
	for _, c := range counts {
		if at, found := findCount(census, c.Name); found {
			census[at] = c
		} else {
			census = slices.Insert(census, at, c)
		}
	}
	return census
}

func findCount(census []Count, name string) (int, bool) {
	return sort.Find(len(census), func(i int) int { return strings.Compare(name, census[i].Name) })
}

// CountIn returns a region's count in a census. It is empty if that has none.
func CountIn(census []Count, name string) Count {
	if at, found := findCount(census, name); found {
		return census[at]
	}
	return Count{Name: name}
}

// countsFollow tells counts from the fields that a later release may add to a total that has none.
const countsFollow = 1

// appendCounts appends each count as its row's number or its name, and a list of numbers without the zeros at its end.
func appendCounts(b []byte, counts []Count, rows []Region, withExpected bool) []byte {
	b = wire.AppendInt(append(b, countsFollow), len(counts))
	for _, c := range counts {
		if at, found := findRow(rows, c.Name); found {
			b = wire.AppendInt(b, at+1)
		} else {
			b = wire.AppendBytes(wire.AppendInt(b, 0), c.Name)
		}
		if withExpected {
			b = wire.AppendInt(b, c.Expected)
		}
		extras := c.extras()
		n := len(extras)
		for n > 0 && *extras[n-1] == 0 {
			n--
		}
		b = wire.AppendInt(b, n)
		for _, number := range extras[:n] {
			b = wire.AppendInt(b, *number)
		}
	}
	return b
}

// readCountList reads what appendCounts wrote, if that follows.
func readCountList(r *wire.Reader, rows []Region, withExpected bool) (counts []Count) {
	if r.Len() == 0 || r.Byte() != countsFollow {
		return nil
	}
	for range r.Int(min(2*ident.MaxRegions, r.Len())) {
		var c Count
		if at := r.Int(len(rows)); at > 0 {
			c.Name = rows[at-1].Name
		} else {
			c.Name = string(r.Bytes(ident.MaxName))
		}
		if withExpected {
			c.Expected = r.Int(summary.MaxNodes)
		}
		extras := c.extras()
		for i := range r.Int(r.Len()) {
			if number := r.Int(MaxFalls); i < len(extras) {
				*extras[i] = number
			}
		}
		counts = append(counts, c)
	}
	return counts
}
