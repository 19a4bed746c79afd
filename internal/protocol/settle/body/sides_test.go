package body_test

import (
	"fmt"
	"testing"

	"peerstat/internal/base/ident"
	"peerstat/internal/figures/summary"
	"peerstat/internal/protocol/settle"
	"peerstat/internal/protocol/settle/body"
)

func TestOneSidesAnswersDoNotReplaceTheRowsOfAnother(t *testing.T) {
	for name, c := range map[string]struct {
		sides [][]uint64 // each node's requests
		rows  int        // how many of the first nodes' have come
		want  int64
	}{
		"a smaller side":               {[][]uint64{{1, 1, 1, 1}, {100}}, 4, 4},
		"an equal side":                {[][]uint64{{1, 1}, {100, 100}}, 2, 2},
		"an equal side, more writers":  {[][]uint64{{1, 0}, {100, 100}}, 2, 1},
		"a larger side, partly come":   {[][]uint64{{1, 1}, {100, 100, 100}}, 3, 102},
		"a smaller side, more writers": {[][]uint64{{1, 0, 0}, {100, 100}}, 3, 1},
		"a row that has not come":      {[][]uint64{{10, 10, 10}, {1}}, 2, 30},
		"a metric that no row has":     {[][]uint64{{0, 0, 0}, {100}}, 3, 100},
	} {
		var s historyShards
		var rows []settle.Row
		fleet := len(c.sides[0]) + len(c.sides[1])
		for _, side := range c.sides {
			var leaves []*summary.Summary
			for _, requests := range side {
				var r summary.Readings
				if requests > 0 {
					must(0, r.Add(&summary.Batch{Counters: map[string]uint64{"requests": requests}}))
				}
				node := fmt.Sprint("n", len(rows))
				leaf := r.Freeze(summary.Origin{ID: ident.Of("fra", node), Name: node, Epoch: first})
				leaves = append(leaves, leaf)
				rows = append(rows, settle.Row{Key: settle.Key{Period: minute}, Body: body.Counted(leaf, body.Place{Expected: fleet}).Bytes()})
			}
			live := body.Live(must(summary.Merge(first, ident.Fleet, leaves, summary.Names{})), summary.Expectation{Nodes: fleet})
			for i, part := range must(live.Split()) {
				if source := (settle.Source{Level: settle.Live, MetricShard: uint8(i)}); part != nil {
					s[i] = append(s[i], settle.Row{Key: settle.Key{Source: source, Period: settle.EpochOf(figures.Epochs, first)}, Body: part})
				}
			}
		}
		s.addTree(rows[:c.rows], func(int) bool { return true })
		if _, sums := s.read(minute); sums[0] != c.want {
			t.Errorf("with %s the minute has %d requests, and not %d", name, sums[0], c.want)
		}
	}
}
