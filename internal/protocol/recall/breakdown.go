package recall

import (
	"bytes"
	"errors"
	"slices"

	"peerstat/internal/base/ident"
	"peerstat/internal/figures/summary"
	"peerstat/internal/figures/total"
)

// known returns the pieces that this node has, and that a record may well contain.
func (sv *Service) known(y key) (pieces [][]byte) {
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

var errMismatch = errors.New("the regions do not add up to the total")

// Sums decodes a record's pieces, and returns each cluster's summary with its supplements added.
// If keep is not nil they have only the metrics that it picks.
func Sums(pieces [][]byte, keep func(summary.Key) bool) (sums []*summary.Summary, err error) {
	for _, piece := range pieces {
		s, err := summary.Decode(piece)
		if err != nil {
			return nil, err
		}
		if s.Prefix != ident.Fleet {
			s.Prefix = s.Prefix.First().Prefix(ident.RegionDepth)
		}
		if keep != nil {
			s = s.Select(keep)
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

// breakdownOf names the regions' summaries, if they cover exactly the nodes that the total does.
func breakdownOf(t *total.Total, pieces [][]byte) (Breakdown, error) {
	sums, err := Sums(pieces, nil)
	if err != nil {
		return Breakdown{}, err
	}
	b := Breakdown{Total: t}
	for _, row := range t.Regions() {
		at := slices.IndexFunc(sums, func(s *summary.Summary) bool { return s.Prefix == RegionPrefix(row.Name) })
		if at >= 0 && sums[at].Counted == row.Counted {
			b.Regions = append(b.Regions, RegionPart{row.Name, sums[at]})
		} else if row.Counted > 0 {
			return Breakdown{}, errMismatch
		}
	}
	if len(b.Regions) != len(sums) {
		return Breakdown{}, errMismatch
	}
	return b, nil
}

// RegionPrefix returns the cluster that a region is.
func RegionPrefix(name string) ident.Prefix {
	return ident.ID{Region: ident.RegionOf(name)}.Prefix(ident.RegionDepth)
}

// Breakdown calls done once with the regions' shares of a headline.
func (sv *Service) Breakdown(t *total.Total, done func(Breakdown, error)) {
	sv.Fetch(Query{Total: t, Version: t.Fingerprint}, func(pieces [][]byte, err error) {
		if err != nil {
			done(Breakdown{}, err)
			return
		}
		done(breakdownOf(t, pieces))
	})
}
