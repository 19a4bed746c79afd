package summary_test

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"peerstat/internal/figures/summary"
)

var plain summary.Labels

func counter(name string) summary.Key { return summary.Key{Kind: summary.Counter, Name: name} }

func TestAHeadlineHoldsOnlyWhatNoNodeLabels(t *testing.T) {
	leaves := []*summary.Summary{
		node(t, 0, count(plain, "all", 1), count(plain, "mixed", 1)),
		node(t, 1, count(plain, "all", 1), count(labels(t, "a", "b"), "mixed", 2), count(labels(t, "a", "b"), "labelled", 5)),
	}
	first, second := leaves[0].Headline(summary.Names{}), leaves[1].Headline(summary.Names{})
	total := tree{TB: t}.fleet([]*summary.Summary{first, second})
	if first.SeriesShards != 0 || second.SeriesShards != 1 || total.SeriesShards != 1 || leaves[1].SeriesShards != 0 {
		t.Errorf("series shards are %d, %d and %d", first.SeriesShards, second.SeriesShards, total.SeriesShards)
	}
	for name, want := range map[string]summary.Place{
		"all": summary.Held, "mixed": summary.InSeriesShard, "labelled": summary.InSeriesShard, "nobody's": summary.Unreported,
	} {
		if got := total.Locate(counter(name)); got != want {
			t.Errorf("%s is in place %d, want %d", name, got, want)
		}
	}
	sums := map[string]float64{}
	for i := range 4 {
		shard := tree{TB: t}.fleet([]*summary.Summary{leaves[0].SeriesShard(i, 4), leaves[1].Split(4)[i]})
		for _, m := range shard.Metrics {
			if sums[m.Name] += m.Sum(); summary.ShardOf(m.Name, 4) != i || shard.Fingerprint != total.Fingerprint {
				t.Errorf("%s is in series shard %d", m.Key, i)
			}
		}
	}
	if got := fmt.Sprint(sums); got != "map[all:2 labelled:5 mixed:3]" {
		t.Errorf("the series shards hold %s", got)
	}
}

func strays(prefix string, n int) (batches []*summary.Batch) {
	for i := range n {
		batches = append(batches, count(plain, fmt.Sprint(prefix, i), 1))
	}
	return batches
}

func TestStrayNamesPushNothingOutOfANode(t *testing.T) {
	roster := summary.Roster{Fleet: func() summary.Names { return summary.NamesOf(counter("elsewhere")) }}
	usual := []*summary.Batch{count(plain, "requests", 300), count(plain, "errors", 901)}
	nodeAt(t, 0, 0, &roster, usual...)
	nodeAt(t, 0, 1, &roster, usual...)
	for at := int64(2); at < 12; at++ {
		// The error counter is quiet through most of the flood.
		batches := slices.Concat(strays(fmt.Sprint("stray", at, "-"), 5100), usual[:1+at/11], []*summary.Batch{count(plain, "elsewhere", 1)})
		s := nodeAt(t, 0, at, &roster, batches...)
		for _, name := range []string{"requests", "elsewhere", "errors"}[:2+at/11] {
			if m := s.Metric(summary.Counter, name); m == nil || m.Whole() != 1 {
				t.Fatalf("epoch %d: %s is %+v", at, name, m)
			}
		}
		if len(s.Dropped) != summary.MaxDropped || !s.MoreDropped || s.Locate(counter(fmt.Sprint("stray", at, "-5099"))) != summary.MayBeDropped {
			t.Fatalf("epoch %d: dropped %v", at, s.Dropped)
		}
	}
}

func TestARefusedNameIsIncompleteWhereOthersTookIt(t *testing.T) {
	full := node(t, 0, append(strays("s", 5000), count(plain, "shared", 1), count(plain, "lonely", 1))...)
	for _, part := range []func(*summary.Summary) *summary.Summary{
		func(s *summary.Summary) *summary.Summary { return s },
		func(s *summary.Summary) *summary.Summary { return s.Headline(summary.NamesOf(counter("shared"))) },
	} {
		parts := []*summary.Summary{part(full), part(node(t, 1, count(plain, "shared", 4)))}
		total := tree{TB: t, established: parts[1].Names}.fleet(parts)
		m := total.Metric(summary.Counter, "shared")
		if m.Sum() != 4 || m.Incomplete != 1 || m.Whole() != 1 || !slices.Equal(total.Dropped, []summary.Key{counter("lonely")}) {
			t.Errorf("shared is %+v, and dropped %v", m, total.Dropped)
		}
	}
}

// The parents that merge a series shard do not know the last answer's names, so the nodes tell them.
func TestStrayNamesPushNothingOutOfAMerge(t *testing.T) {
	summary.SetBudgets(t, 200, 300)
	var leaves []*summary.Summary
	for i := range 200 {
		var roster summary.Roster
		usual := []*summary.Batch{count(plain, "everywhere", 1), count(plain, fmt.Sprint("local", i%50), 1)}
		nodeAt(t, i, epoch-1, &roster, usual...)
		leaves = append(leaves, nodeAt(t, i, epoch, &roster, append(strays(fmt.Sprint("stray", i/2, "-"), 150), usual...)...))
	}
	total := tree{TB: t}.fleet(leaves)
	usual := 0
	for _, m := range total.Metrics {
		want := map[byte]int{'e': 200, 'l': 4, 's': 2}[m.Name[0]]
		if m.Whole() != want || m.Sum() != float64(want) || m.Name[0] == 'e' && m.Incomplete > 0 {
			t.Errorf("%s has %d nodes, want %d", m.Key, m.Whole(), want)
		}
		if want > 2 {
			usual++
		}
	}
	if usual != 51 || len(total.Metrics) > 300 || !total.MoreDropped {
		t.Errorf("%d of %d metrics are the usual ones", usual, len(total.Metrics))
	}
}

// A node that has just started has no answer, and may yet be the root.
func TestAHeadlineKeepsItsNamesThoughNoParentKnowsThem(t *testing.T) {
	usual := []string{"requests", "errors", "retries", "timeouts"}
	var keys []summary.Key
	var batches []*summary.Batch
	for _, name := range usual {
		keys, batches = append(keys, counter(name)), append(batches, count(plain, name, 1))
	}
	const nodes = 40
	var parts []*summary.Summary
	for i := range nodes {
		flood := strays(fmt.Sprint("stray", i, "-"), summary.Counter.HeadlineLimit()/2)
		parts = append(parts, node(t, i, append(flood, batches...)...).Headline(summary.NamesOf(keys...)))
	}
	total := tree{TB: t}.fleet(parts)
	for _, name := range usual {
		if m := total.Metric(summary.Counter, name); m == nil || m.Sum() != nodes {
			t.Errorf("%s is %+v", name, m)
		}
	}
}

func TestSelectingAndExtendingCommute(t *testing.T) {
	day := newLabelledDay(t, 10_000)
	base := tree{TB: t}.fleet(day.leaves(0, 20))
	more := tree{TB: t}.fleet(day.leaves(20, 22))
	keep := func(key summary.Key) bool { return summary.ShardOf(key.Name, 2) == 0 }
	extend := func(base, more *summary.Summary) *summary.Summary {
		s, err := summary.Extend(base, summary.Part{Onto: base.Fingerprint, Summary: more})
		if err != nil {
			t.Fatal(err)
		}
		return s
	}
	if !bytes.Equal(extend(base, more).Select(keep).Append(nil), extend(base.Select(keep), more.Select(keep)).Append(nil)) {
		t.Error("the bytes differ")
	}
}
