package past

// A region's own rows say how many nodes it expects only while one of them is counted. This file lists the regions of a window
// by what the fleet expected, so that one which was down throughout is missing, and not empty.

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"peerstat/internal/base/ident"
	"peerstat/internal/figures/summary"
	"peerstat/internal/figures/total"
	"peerstat/internal/protocol/series"
)

// addRegions gives a window its regions: those that have parts, and those that are expected without.
func (f *Figures) addRegions(ask WindowAsk, fleet summary.Census, parts map[uint32][]*summary.Window, names map[uint32]string, known surroundings) error {
	regions, isAbsent := map[uint32]*Region{}, map[uint32]bool{}
	regionOf := func(id uint32, name string) *Region {
		regions[id], names[id] = cmp.Or(regions[id], new(Region)), cmp.Or(names[id], name, known.names[id])
		return regions[id]
	}
	// If every epoch counts all that it expects, a region that is not in some of them had yet to begin, or was retired.
	lacksNobody := !f.Partial && slices.ContainsFunc(slices.Collect(maps.Values(f.Lowest)), func(c summary.Coverage) bool { return 0 < c.Expected && c.Expected <= c.Whole })
	for id := range parts {
		w, err := summary.JoinWindows(ask.First, ask.Last, parts[id]...)
		if err != nil {
			return err
		}
		r := regionOf(id, "")
		isAbsent[id] = w.Unheard < w.Epochs // If it counts no node, one has said that it sat out.
		if !lacksNobody || !w.CountsNodes() || w.Filled > 0 {
			w = w.Within(fleet)
		}
		r.Counted, r.Expected, r.MostExpected, r.Lowest = w.Counted, w.Expected, w.MostExpected, w.Lowest()
		r.Figures = series.Figures{Summaries: w.Summaries(ident.ID{Region: id}.Prefix(ident.RegionDepth)), Selected: ask.Metrics}
	}
	expected := map[uint32]total.Region{}
	for _, d := range cmp.Or(fleet.Debts, new(summary.Debts)).Debtors {
		id := d.Nodes.First().Region
		if name := cmp.Or(d.Region, known.names[id]); name != "" {
			isAbsent[id], names[id] = true, cmp.Or(names[id], name)
		}
	}
	for id := range isAbsent {
		if isAbsent[id] && fleet.Counted < fleet.Expected {
			expected[id] = total.Region{Expected: 1}
		}
	}
	var answered Window
	answered.takeRows(known.answers, 0) // Those of a cut that has healed expect the same regions as any other.
	for _, row := range total.WithoutRest(answered.Regions) {
		if id := ident.RegionOf(row.Name); row.Expected >= expected[id].Expected {
			expected[id] = row
		}
	}
	for id, row := range expected {
		if r := regionOf(id, row.Name); r.MostExpected == 0 {
			r.Expected, r.MostExpected = row.Expected, row.Expected
		}
	}
	for id, r := range regions {
		r.Name, r.Unnamed = cmp.Or(names[id], fmt.Sprintf("%08x", id)), names[id] == ""
		f.ByRegion = append(f.ByRegion, *r)
	}
	slices.SortFunc(f.ByRegion, func(a, b Region) int { return a.Compare(b.Region) })
	f.Regions, f.Others = nil, total.Others{}
	for _, r := range f.ByRegion {
		f.Regions = append(f.Regions, r.Region)
	}
	return nil
}

// coverOnlyRegions is for a window whose figures are its regions', and those have less than the fleet's rows. It counts only their nodes.
func (f *Figures) coverOnlyRegions() {
	counted := 0
	for _, r := range f.ByRegion {
		counted += r.Counted
	}
	f.Counted, f.Lowest = min(f.Counted, counted), maps.Clone(f.Lowest)
	for key, lowest := range f.Lowest {
		whole := 0
		for _, r := range f.ByRegion {
			if m, _ := r.Figures.Metric(key.Kind, key.Name); m != nil {
				whole += min(m.Whole(), r.Counted)
			}
		}
		f.Lowest[key] = lowest.Lower(summary.Coverage{Whole: whole, Expected: max(f.Expected, whole, 1)})
	}
}
