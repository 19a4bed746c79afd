package summary

import (
	"cmp"
	"slices"
)

// claim is a metric that the parts of a merge hold.
type claim struct {
	shares []*Metric
	// doubters are the parts that lack it and may have dropped it.
	doubters int
	rank     rank
}

func (c claim) labelled() bool {
	return slices.ContainsFunc(c.shares, func(m *Metric) bool { return m.Series != nil })
}

// rank orders metrics by their claim to a place, the lowest first: those of the last
// answer, then those that are established on a node, and within each of these by hash.
type rank uint64

// newcomer is the lowest rank of a metric that is established nowhere.
const newcomer rank = 2 << 32

// guest is added to the rank of a labelled metric in a headline, so that it takes no other's place.
const guest rank = 4 << 32

// rank takes whether some part marks the metric as established.
func (p plan) rank(key Key, marked bool) rank {
	switch hash := rank(key.hash()); {
	case p.established.Has(key), marked && p.ofHeadlines:
		return hash
	case marked && !p.headline:
		return 1<<32 | hash
	default:
		return newcomer | hash
	}
}

func (p plan) limit(kind Kind) int {
	if p.headline {
		return kind.HeadlineLimit()
	}
	return p.room(kind)
}

// admit chooses the metrics of a merge, in order of key, and returns the keys of those
// left out. A headline leaves to the series shards all that may not be whole.
// Elsewhere such a metric would be lost, so an established one stays and is incomplete.
// Then the last in rank go, if there are more than the limit. In a headline labelled metrics rank last.
func admit(parts []*Summary, headline bool, p plan) (claims []claim, left []Key) {
	lists := make([][]Metric, len(parts))
	for i, part := range parts {
		lists[i] = part.Metrics
	}
	runs := interleave(lists, func(a, b *Metric) int { return a.compare(b.Key) })
	claims = make([]claim, 0, len(runs))
	var perKind [knownKinds]int
	for _, shares := range runs {
		key := shares[0].Key
		c := claim{shares: shares, rank: p.rank(key, slices.ContainsFunc(shares, func(m *Metric) bool { return m.established }))}
		for _, part := range parts {
			if part.mayLack(key.Kind, uint32(c.rank)) && part.Metric(key.Kind, key.Name) == nil {
				c.doubters++
			}
		}
		doubted := c.doubters > 0 && (headline || c.rank >= newcomer)
		if doubted || p.unlabelled && c.labelled() {
			left = append(left, key)
			continue
		}
		if p.headline && c.labelled() {
			c.rank |= guest
		}
		claims = append(claims, c)
		perKind[key.Kind]++
	}

	kept, rest := claims[:0], claims
	for kind, n := range perKind {
		ofKind := rest[:n]
		if limit := p.limit(Kind(kind)); n > limit {
			byName := func(a, b claim) int { return a.shares[0].compare(b.shares[0].Key) }
			slices.SortFunc(ofKind, func(a, b claim) int { return cmp.Or(cmp.Compare(a.rank, b.rank), byName(a, b)) })
			for _, c := range ofKind[limit:] {
				left = append(left, c.shares[0].Key)
			}
			ofKind = ofKind[:limit]
			slices.SortFunc(ofKind, byName)
		}
		kept, rest = append(kept, ofKind...), rest[n:]
	}
	return kept, left
}
