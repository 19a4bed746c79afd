package own

import (
	"peerstat/internal/base/ident"
	"peerstat/internal/protocol/settle/body"
)

// WriteOffRegion is WriteOff for every id of a region, and Forgo for so many of its nodes.
func (b *Book) WriteOffRegion(region uint32, nodes int, first, last int64) {
	ids := ident.ID{Region: region}.Prefix(ident.RegionDepth).Range()
	b.amend(b.host.ID, first, last, func(first, last int64) *body.Body {
		return sum(body.Cover(first, last, func(int64) ident.Ranges { return ids }), body.Forgotten(first, last, nodes))
	})
}

// Forgo has windows do without the last rows of a forgotten node, which live answers counted up to some epoch.
func (b *Book) Forgo(id ident.ID, counted int64) {
	b.amend(id, max(counted-b.epochsIn(lagsBy), 1), counted, func(first, last int64) *body.Body { return body.Forgotten(first, last, 1) })
}

// IsAmending reports whether write-offs, or other rows that are not logged, have yet to be Put.
func (b *Book) IsAmending() bool { return len(b.amends) > 0 }
