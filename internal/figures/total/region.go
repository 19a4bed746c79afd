package total

import (
	"math"

	"peerstat/internal/base/ident"
	"peerstat/internal/base/wire"
	"peerstat/internal/figures/summary"
)

// maxNodes bounds each count in a region's row.
const maxNodes = math.MaxInt32 / 8

// Region is one region's row in a total. Its counts are those of summary.Head.
type Region struct {
	Name                      string
	Counted, Idle             int
	Leaving, Stopping, Clones int
	// Expected is filled in by the roster.
	Expected int
}

// RowOf returns the row of a region's summary, or of a part of it.
func RowOf(name string, h summary.Head) Region {
	return Region{Name: name, Counted: h.Counted, Idle: h.Idle, Leaving: h.Leaving, Stopping: h.Stopping, Clones: h.Clones}
}

// Plus adds the counts of further nodes of the region. Their Idle is that of the whole region, and replaces the
// row's, since a node that was idle may now be counted through its last process. Expected stays.
func (r Region) Plus(more Region) Region {
	r.Counted, r.Idle = r.Counted+more.Counted, 0
	added := more.rare()
	for i, n := range r.rare() {
		*n += *added[i]
	}
	return r
}

// Present returns the nodes that were up, counted or not.
func (r Region) Present() int { return r.Counted + r.Idle }

// rare returns the counts that are zero in most rows. Two places are taken by counts that only saved totals have.
func (r *Region) rare() [6]*int {
	return [...]*int{&r.Idle, &r.Leaving, &r.Stopping, new(int), &r.Clones, new(int)}
}

// Append appends the name and the counts. The lowest bit of Counted says whether the region is short, and
// the next whether it has rare counts, of which flags then say which follow.
func (r Region) Append(b []byte) []byte {
	head, short, present := r.Counted<<2, r.Expected-r.Counted, 0
	for i, n := range r.rare() {
		if *n > 0 {
			head, present = head|2, present|1<<i
		}
	}
	b = wire.AppendBytes(b, r.Name)
	if short > 0 {
		b = wire.AppendInt(wire.AppendInt(b, head|1), short)
	} else {
		b = wire.AppendInt(b, head)
	}
	if present != 0 {
		b = wire.AppendInt(b, present)
	}
	for _, n := range r.rare() {
		if *n > 0 {
			b = wire.AppendInt(b, *n)
		}
	}
	return b
}

// ReadRegion reads what Append wrote. Expected is at least Counted.
func ReadRegion(r *wire.Reader) Region {
	name := string(r.Bytes(ident.MaxName))
	row := readCounts(r)
	row.Name = name
	return row
}

func readCounts(r *wire.Reader) Region {
	head := r.Int(4 * maxNodes)
	row := Region{Counted: head >> 2, Expected: head >> 2}
	if head&1 != 0 {
		row.Expected += r.Int(maxNodes)
	}
	if head&2 != 0 {
		present := r.Uvarint()
		for i, n := range row.rare() {
			if present&(1<<i) != 0 {
				*n = r.Int(maxNodes)
			}
		}
		r.SkipFlagged(present >> len(row.rare()))
	}
	return row
}

// RowIn returns a region's row among rows that are sorted by name. It is empty if they have none.
func RowIn(rows []Region, name string) Region {
	if at, found := findRow(rows, name); found {
		return rows[at]
	}
	return Region{Name: name}
}
