package prom

// This file bounds what folding has taken from a group in the epochs that do not list it. That may be all that is in
// no group: the other group, and the folded series of which it is not known whether they pass the query's match.

import (
	"slices"
	"strings"

	"peerstat/api"
)

// unlistedSoFar is the most that a group which is new to the tally may have had before. The caller holds the mutex.
func (t *tally) unlistedSoFar(r row) float64 {
	other, known := t.series[r.otherKey()]
	if !known {
		return 0
	}
	return other.values[0] + other.values[1]
}

// unlisted is the most that an answer may hold of any group that it does not list, in one region or in the fleet.
type unlisted struct {
	region labels
	most   float64
}

// boundUnlisted adds to the folded part of the known groups that an answer lacks. The caller holds the mutex.
func (t *tally) boundUnlisted(a api.Answer) {
	bounds := t.noteUnlisted(a)
	if len(bounds) == 0 {
		return
	}
	listed := map[seriesKey]bool{}
	for r := range groupRows(a, t.query) {
		listed[r.key()], listed[r.otherKey()] = true, true
	}
	for key, s := range t.series {
		for _, bound := range bounds[key.metric()] {
			if !listed[key] && strings.HasPrefix(string(key.labels), string(bound.region)) {
				s.values = slices.Clone(s.values)
				s.values[1] += bound.most
				t.series[key] = s
			}
		}
	}
}

// noteUnlisted returns an answer's bounds by metric. It gives the other group what may pass the match, for groups yet to come.
func (t *tally) noteUnlisted(a api.Answer) map[seriesKey][]unlisted {
	if len(t.query.By) == 0 {
		return nil
	}
	bounds := map[seriesKey][]unlisted{}
	for r := range metricRows(a, t.query) {
		if !t.addsUp(r) {
			continue
		}
		unsure := growth(r, len(t.query.Limits))
		most := unsure[1]
		if most > 0 {
			clear(unsure)
			unsure[1] = most
			t.grow(r.otherKey(), unsure, a.Epoch, false)
		}
		if other, has := r.other(); has {
			most += growth(other, 0)[0]
		}
		if metric := r.key().metric(); most > 0 {
			bounds[metric] = append(bounds[metric], unlisted{r.region, most})
		}
	}
	return bounds
}
