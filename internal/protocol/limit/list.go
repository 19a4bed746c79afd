package limit

import (
	"cmp"
	"slices"
)

// rank tells lists apart: by their epoch, and by how many nodes its answer counted. The zero value is that of no list.
type rank struct {
	epoch int64
	nodes int
}

// follows reports whether a list that comes down the tree replaces another.
func (r rank) follows(o rank) bool {
	return r.epoch > o.epoch || r.epoch == o.epoch && r.nodes > o.nodes
}

// outranks reports whether a list that any peer has replaces another. After a heal the larger side's stands, though it be a little older.
func (r rank) outranks(o rank) bool {
	switch apart := max(r.epoch-o.epoch, o.epoch-r.epoch); {
	case apart <= listedEpochs && r.nodes > 2*o.nodes:
		return true
	case apart <= listedEpochs && o.nodes > 2*r.nodes:
		return false
	}
	return r.follows(o)
}

// list is what a root has decided in one epoch. It is immutable.
type list struct {
	rank
	// hasMajority is set if the answer was a majority's.
	hasMajority bool
	// partial counts the partial answers in a row. basis is how many nodes were counted when the entries' unseen was last worked out.
	partial, basis int
	// reporting is the share of an answer's nodes that usually report. The others have no limits.
	reporting float64
	// entries are sorted. omitted is how many more keys are over their limits, or have found no room in the ledger.
	entries []entry
	omitted int
	// versions are the limits of the nodes that reported.
	versions versions
	// changes are the ledger's, since the last list.
	changes []posting
	// holdingsSum is the checksum of that ledger's holdings. A list that isEarlier is from a release that has none.
	holdingsSum uint32
	isEarlier   bool
	encoded     []byte
}

func (l *list) find(s Subject) *entry {
	low, high := 0, len(l.entries)
	for low < high {
		middle := (low + high) / 2
		switch c := l.entries[middle].compare(s); {
		case c == 0:
			return &l.entries[middle]
		case c < 0:
			low = middle + 1
		default:
			high = middle
		}
	}
	return nil
}

// Version is one set of limits, and the nodes that have it.
type Version struct {
	Checksum uint32
	Nodes    int
	// Example names one of them.
	Example string
}

// versions are sorted, the most common first.
type versions []Version

func (vs versions) plus(more ...Version) versions {
	for _, v := range more {
		if at := slices.IndexFunc(vs, func(o Version) bool { return o.Checksum == v.Checksum }); at >= 0 {
			vs[at].Nodes, vs[at].Example = vs[at].Nodes+v.Nodes, min(vs[at].Example, v.Example)
		} else {
			vs = append(vs, v)
		}
	}
	slices.SortFunc(vs, func(a, b Version) int { return cmp.Or(b.Nodes-a.Nodes, cmp.Compare(a.Checksum, b.Checksum)) })
	return vs[:min(len(vs), maxVersions)]
}

func (vs versions) nodes() (n int) {
	for _, v := range vs {
		n += v.Nodes
	}
	return n
}
