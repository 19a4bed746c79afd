package summary

import (
	"iter"
	"slices"
	"sort"
	"strings"

	"peerstat/internal/figures/match"
)

// Candidates returns how many series Select has to look at for some matchers.
func (m *Metric) Candidates(matchers match.Set) (n int) {
	if wantedPair(matchers) == "" {
		return len(m.Series)
	}
	for range candidates(m.Series, matchers) {
		n++
	}
	return n
}

// wantedPair returns the first label to which the matchers give one value, with that value, or else nothing.
func wantedPair(matchers match.Set) (pair string) {
	first := ""
	for _, m := range matchers {
		if m.Op == "=" && m.Value != "" && len(m.Value) <= MaxLabelValue && len(m.Label) <= MaxName && (pair == "" || m.Label < first) {
			first, pair = m.Label, pairOf(m.Label, m.Value)
		}
	}
	return pair
}

// candidates yields, in order, those of a sorted list of series that may pass some matchers. Where those name a label's value,
// it skips the others: series with the same labels before that one are in order of its value.
func candidates(all []Series, matchers match.Set) iter.Seq[*Series] {
	return func(yield func(*Series) bool) {
		var stops []string // the pairs that may pass, in order, and then a text that is after all of that label's
		name := ""
		if wanted := wantedPair(matchers); wanted != "" {
			name = wanted[:1+int(wanted[0])]
			stops = []string{wanted, pairOf(name[1:], foldedValue), name + "\xff\xff\xff"}
			slices.Sort(stops)
		}
		for len(all) > 0 {
			text, step := all[0].Labels.text, 1
			before, pair := text, ""
			for rest := text; rest != "" && name != ""; {
				_, _, next := cutLabel(rest)
				if strings.HasPrefix(rest, name) {
					before, pair = text[:len(text)-len(rest)], rest[:len(rest)-len(next)]
					break
				}
				rest = next
			}
			switch at, mayPass := slices.BinarySearch(stops, pair); {
			case name == "" || mayPass || all[0].Labels == collapsed:
				if !yield(&all[0]) {
					return
				}
			case pair != "":
				step = gallop(all, func(s *Series) bool {
					rest, isAlike := strings.CutPrefix(s.Labels.text, before)
					return isAlike && rest < stops[at]
				})
			}
			all = all[step:]
		}
	}
}

// gallop returns how many series at the start of a list pass a test, which the first does. Its cost follows that number's logarithm.
func gallop(all []Series, pass func(*Series) bool) int {
	end := 1
	for end < len(all) && pass(&all[end]) {
		end *= 2
	}
	start := end/2 + 1
	return start + sort.Search(min(end, len(all))-start, func(i int) bool { return !pass(&all[start+i]) })
}
