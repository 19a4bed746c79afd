package own

import (
	"peerstat/internal/base/ident"
	"peerstat/internal/protocol/settle/body"
)

// WriteOffRegion is WriteOff for every id of a region.
func (b *Book) WriteOffRegion(region uint32, first, last int64) {
	ids := ident.ID{Region: region}.Prefix(ident.RegionDepth).Range()
	b.amend(b.host.ID, first, last, func(first, last int64) *body.Body {
		return body.Cover(first, last, func(int64) ident.Ranges { return ids })
	})
}

// IsAmending reports whether write-offs, or other rows that are not logged, have yet to be Put.
func (b *Book) IsAmending() bool { return len(b.amends) > 0 }
