package body_test

import (
	"fmt"
	"testing"

	"peerstat/internal/base/ident"
	"peerstat/internal/figures/summary"
	"peerstat/internal/protocol/settle"
	"peerstat/internal/protocol/settle/body"
	"peerstat/internal/testtool"
)

// usersOf returns the sum of a cluster whose one node has counted an error for each of its own users.
func usersOf(node, users int) settle.Row {
	var parts []*body.Body
	for epoch := int64(first); epoch < first+6; epoch++ {
		var r summary.Readings
		for i := range users / 6 {
			user := fmt.Sprintf("%x", ident.Of(fmt.Sprint(node, epoch), fmt.Sprint(i)))
			must(0, r.Add(&summary.Batch{Labels: must(summary.NewLabels(map[string]string{"user": user})), Counters: map[string]uint64{"errors": 1}}))
		}
		name := fmt.Sprint("n", node)
		leaf := r.Freeze(summary.Origin{ID: ident.Of("fra", name), Name: name, Epoch: epoch})
		parts = append(parts, body.Counted(leaf, body.Place{Region: "fra", Expected: nodes, ExpectedHere: nodes}))
	}
	return sumAt(settle.Cluster, settle.Row{Key: settle.Key{Period: minute}, Weight: settle.OnTime, Body: must(body.Sum(parts...)).Bytes()})
}

// Their series are folded twice, and each sum takes those of its parts away.
func TestRowsThatAreAddedInPairsKeepEveryWrite(t *testing.T) {
	testtool.Long(t)
	const users = 30_000
	rows := []settle.Row{usersOf(0, users), usersOf(1, users), usersOf(2, users)}
	if bytes := len(rows[0].Body) + len(rows[1].Body) + len(rows[2].Body); bytes <= 1<<20 {
		t.Fatalf("rows of %d bytes are added at once", bytes)
	}
	var history historyShards
	history.addTree(rows, func(int) bool { return true })
	if w, sums := history.read(minute); sums[1] != nodes*users || w.Counted != nodes || w.Owed != 0 {
		t.Errorf("the minute has %d errors of %d, from %d nodes, and owes %d", sums[1], nodes*users, w.Counted, w.Owed)
	}
}

func sumAt(level settle.Level, rows ...settle.Row) settle.Row {
	sum := settle.Row{Key: settle.Key{Source: settle.Source{Level: level}, Period: minute}, Body: must(figures.Add(rows))}
	for _, row := range rows {
		sum.Weight += row.Weight
	}
	return sum
}
