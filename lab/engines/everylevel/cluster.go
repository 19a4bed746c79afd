package everylevel

import (
	"cmp"
	"slices"

	"peerstat/internal/base/ident"
	"peerstat/internal/base/wire"
	"peerstat/internal/figures/summary"
	"peerstat/internal/figures/total"
	"peerstat/internal/protocol/member"
)

// Depths here count bits of the whole id, region first.
const (
	regionDepth = 32
	leafDepth   = regionDepth + ident.LeafDepth
	// groupRegion is a made-up region whose node hashes are real regions' hashes. Its
	// prefixes name groups of regions, so that summary.Merge can check them for overlap.
	groupRegion = 0
)

// clusterOf returns the cluster of the given depth around id.
func clusterOf(id ident.ID, depth int) ident.Prefix {
	switch {
	case depth == 0:
		return ident.Fleet
	case depth < regionDepth:
		return ident.ID{Region: groupRegion, Node: uint64(id.Region) << 32}.Prefix(depth)
	}
	return id.Prefix(depth - regionDepth)
}

// locate is the inverse of clusterOf.
func locate(p ident.Prefix) (id ident.ID, depth int) {
	id = p.First()
	if id.Region == groupRegion {
		return ident.ID{Region: uint32(id.Node >> 32)}, max(p.Depth(), 0)
	}
	return id, regionDepth + p.Depth()
}

func has(p ident.Prefix, id ident.ID) bool {
	_, depth := locate(p)
	return clusterOf(id, depth) == p
}

// contactsIn returns the contacts in a cluster. Of a group it returns only those in other regions.
func contactsIn(t *member.Table, p ident.Prefix) []member.Contact {
	if _, depth := locate(p); depth >= regionDepth {
		return t.In(p)
	}
	far := t.Far()
	start := slices.IndexFunc(far, func(c member.Contact) bool { return has(p, c.ID) })
	if start < 0 {
		return nil
	}
	end := start + 1
	for end < len(far) && has(p, far[end].ID) {
		end++
	}
	return far[start:end]
}

// version is one summary of a cluster. From the region up it has a row for each region.
type version struct {
	*total.Total
	cluster ident.Prefix
}

func newVersion(s *summary.Summary, rows []total.Region) *version {
	return &version{total.New(s, rows), s.Prefix}
}

// peek returns the head of an encoded version without decoding the rest.
func peek(encoded []byte) (summary.Head, error) {
	return summary.DecodeHead(wire.NewReader(encoded).Bytes(len(encoded)))
}

// rank orders the versions of one cluster, the same way on every node. The zero value is no version.
type rank struct {
	weight int
	digest uint64
}

func (v *version) rank() rank {
	if v == nil {
		return rank{}
	}
	return rank{v.Counted + 1, v.Digest}
}

func (r rank) beats(other rank) bool {
	return cmp.Or(cmp.Compare(r.weight, other.weight), cmp.Compare(r.digest, other.digest)) > 0
}
