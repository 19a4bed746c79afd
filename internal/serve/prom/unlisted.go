package prom

// This file bounds what folding has taken from a group in the epochs that do not list it. That may be all that is in
// no group: the other group, and the folded series of which it is not known whether they pass the query's match.

import (
	"slices"
	"strings"

	"peerstat/api"
)

// asUnlisted returns what the values of an other group add to those of a group that may be in it: all of them
// may have been folded, and none is sure.
func asUnlisted(other []float64) []float64 {
	values := make([]float64, len(other))
	values[1] = other[0] + other[1]
	for i := firstLimit + 1; i < len(other); i += 2 {
		values[i] = other[i]
	}
	return values
}

func addTo(values, more []float64) {
	for i, v := range more {
		values[i] += v
	}
}

// unlistedSoFar is the most that a group which is new to the tally may have had before. The caller holds the mutex.
func (t *tally) unlistedSoFar(r row) []float64 {
	other, known := t.series[r.otherKey()]
	if !known {
		return nil
	}
	return asUnlisted(other.values)
}

// unlisted is the most that an answer may hold of any group that it does not list, in one region or in the fleet.
type unlisted struct {
	region labels
	most   []float64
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
				addTo(s.values, bound.most)
				t.series[key] = s
			}
		}
	}
}

// noteUnlisted returns an answer's bounds by metric. What may pass the match goes to the other group even if the answer has none, for groups yet to come.
func (t *tally) noteUnlisted(a api.Answer) map[seriesKey][]unlisted {
	if len(t.query.By) == 0 {
		return nil
	}
	bounds := map[seriesKey][]unlisted{}
	for r := range metricRows(a, t.query) {
		if !t.addsUp(r) {
			continue
		}
		most := growth(r, len(t.query.Limits))
		unsure := most[1]
		clear(most)
		for i := 1; i < len(most); i += 2 {
			most[i] = unsure
		}
		if other, has := r.other(); has {
			most = asUnlisted(growth(other, len(t.query.Limits)))
		} else if unsure > 0 {
			t.grow(r.otherKey(), slices.Clone(most), a.Epoch, false)
		}
		if metric := r.key().metric(); most[1] > 0 {
			bounds[metric] = append(bounds[metric], unlisted{r.region, most})
		}
	}
	return bounds
}
