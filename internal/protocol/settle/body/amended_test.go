package body_test

import (
	"slices"
	"testing"

	"peerstat/internal/figures/summary"
	"peerstat/internal/protocol/settle"
	"peerstat/internal/protocol/settle/body"
)

// datedRow has so many writes of both metrics.
func datedRow(boot uint32, writes int) settle.Row {
	key := settle.Key{Source: settle.Source{Boot: boot}, Period: minute}
	return settle.Row{Key: key, Weight: 2, Body: body.Amending(body.Uncounted(leaf(0, first), "fra"), writes, key.Source).Bytes()}
}

// metricShardsOf returns a minute of every node in which the metric shard of errors has some dated rows, and the other shards have others.
func metricShardsOf(inErrors, inOthers []settle.Row) (got body.ShardRows) {
	var s historyShards
	own := []settle.Row{ownRow(0, minute), ownRow(1, minute), ownRow(2, minute)}
	s.addTree(slices.Concat(own, inErrors), func(metricShard int) bool { return metricShard == errors })
	s.addTree(slices.Concat(own, inOthers), func(metricShard int) bool { return metricShard != errors })
	for i, rows := range s {
		if rows != nil {
			got[i] = must(body.Read(settle.Row{Key: rows[0].Key, Body: must(figures.Best(rows, names))}, first, first+5))
		}
	}
	return got
}

func TestMetricShardsWithAsManyDatedRowsMatchOnlyIfThoseAreTheSame(t *testing.T) {
	wanted, ours := summary.MetricShardsOf(names), []settle.Row{datedRow(1, 1)}
	for boot, same := range map[uint32]bool{1: true, 2: false} {
		fleet, region := metricShardsOf(ours, ours), metricShardsOf([]settle.Row{datedRow(boot, 1)}, ours)
		if _, proof := region.Window(first, first+5, wanted); proof.Matched != same {
			t.Errorf("with the same rows (%v) the metric shards prove %+v", same, proof)
		}
		if match := fleet.Compare(slices.Values([]*body.ShardRows{&region}), wanted).Matched; match != same {
			t.Errorf("with the same rows (%v) a region matches the fleet: %v", same, match)
		}
	}
}

func TestAWindowCountsItsDatedWrites(t *testing.T) {
	dated := []settle.Row{datedRow(1, 3), datedRow(2, 4)}
	if _, proof := metricShardsOf(dated, dated).Window(first, first+5, summary.MetricShardsOf(names)); proof.Amended != 7 {
		t.Errorf("it has %d of 7", proof.Amended)
	}
}
