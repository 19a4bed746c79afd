package check

import "slices"

// mostSplit is how many regions findByRegions lets an answer count only a part of.
const mostSplit = 3

// findByRegions is for figures that do not say how many of each region they count, as a series shard's do not.
// Parts reach the root region by region, so most regions are counted whole or not at all.
func (s *search) findByRegions(fingerprint uint64) set {
	var regions [][]int
	for _, i := range s.candidates {
		last := len(regions) - 1
		if last < 0 || s.ids[regions[last][0]].Region != s.ids[i].Region {
			regions = append(regions, nil)
		}
		regions[len(regions)-1] = append(regions[len(regions)-1], i)
	}
	s.floor = max(s.work-workPerAnswer, 0)
	for split := 0; split <= mostSplit; split++ {
		if picked, found := s.splitRegions(regions, nil, split, fingerprint); found {
			return s.setOf(picked)
		}
	}
	return nil
}

// splitRegions tries each way to count a part of exactly so many of the regions, and all or none of each other.
func (s *search) splitRegions(regions [][]int, choices []choice, split int, fingerprint uint64) ([]int, bool) {
	s.work--
	if s.work <= s.floor || split > len(regions) {
		return nil, false
	}
	if len(regions) == 0 {
		return s.meet(choices, fingerprint)
	}
	region, counted := regions[0], gap{sign: 1}
	whole := choice{s.option(counted, nil), s.option(counted, region)}
	if picked, found := s.splitRegions(regions[1:], slices.Concat(choices, []choice{whole}), split, fingerprint); found || split == 0 {
		return picked, found
	}
	var parts choice
	for lacking := 1; lacking < len(region); lacking++ {
		some, _ := s.subsets(counted, region, len(region)-lacking)
		parts = append(parts, some...)
	}
	if len(parts) == 0 {
		return nil, false
	}
	return s.splitRegions(regions[1:], slices.Concat(choices, []choice{parts}), split-1, fingerprint)
}
