package recall

import (
	"bytes"
	"slices"

	"peerstat/internal/base/ident"
	"peerstat/internal/figures/summary"
	"peerstat/internal/figures/total"
)

// known returns the pieces that this node has, and that a record may well contain.
func (sv *Service) known(y key) (pieces [][]byte) {
	if y.form == Layers && y.selection == 0 {
		return atMost(sv.HeldLayers(y.epoch, y.lane), maxPieces)
	}
	if y.form != Regions || y.selection != 0 {
		return nil
	}
	for _, r := range sv.store.records {
		if r.epoch == y.epoch && r.lane == y.lane && r.form == Regions && r.selection == 0 {
			pieces = append(pieces, r.pieces...)
		}
	}
	slices.SortFunc(pieces, bytes.Compare)
	return atMost(slices.CompactFunc(pieces, bytes.Equal), maxPieces)
}

// Sums decodes a record's pieces, and returns each cluster's summary with its supplements added.
// If keep is not nil they have only the metrics that it picks. Of a headline's shares it must pick only those that the total holds.
func Sums(pieces [][]byte, keep func(summary.Key) bool) (sums []*summary.Summary, err error) {
	for _, piece := range pieces {
		if total.IsListing(piece) {
			continue
		}
		s, err := summary.Decode(piece)
		if err != nil {
			return nil, err
		}
		if s.Prefix != ident.Fleet {
			s.Prefix = s.Prefix.First().Prefix(ident.RegionDepth)
		}
		if keep != nil {
			s = s.Select(keep).Vouched()
		}
		last := len(sums) - 1
		if last < 0 || sums[last].Prefix != s.Prefix {
			sums = append(sums, s)
		} else if sums[last], err = summary.Extend(sums[last], summary.Part{Onto: sums[last].Fingerprint, Summary: s}); err != nil {
			return nil, err
		}
	}
	return sums, nil
}

// Unabridge calls done once, with a total that has the rows of all regions. Those of an abridged one are kept with its breakdown.
func (sv *Service) Unabridge(t *total.Total, done func(*total.Total, error)) {
	if !t.IsAbridged() {
		done(t, nil)
		return
	}
	// No metric has the empty name, so the replica sends none.
	sv.fetchRecord(Query{Total: t, Version: t.Fingerprint, Names: []string{""}}, func(pieces [][]byte, err error) {
		if err != nil {
			done(nil, err)
		} else {
			done(t.Unabridge(pieces))
		}
	})
}

// RegionPrefix returns the cluster that a region is.
func RegionPrefix(name string) ident.Prefix {
	return ident.ID{Region: ident.RegionOf(name)}.Prefix(ident.RegionDepth)
}
