package node

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"peerstat/internal/protocol/settle"
)

// ProblemHistoryFull says that the node is about to lose some of the history for want of room, or has.
const ProblemHistoryFull = "history_full"

// ProblemRowsUnusable says that the node holds rows which it cannot decode or add up.
const ProblemRowsUnusable = "rows_unusable"

func (n *Node) reportFlawedRows() {
	keys := n.settlement.Flawed()
	if keys == nil {
		n.withdraw(ProblemRowsUnusable)
		return
	}
	first := slices.MinFunc(keys, func(a, b settle.Key) int { return cmp.Compare(a.Start, b.Start) })
	n.report(ProblemRowsUnusable, "this node cannot read or add up some of the history, first at "+time.Unix(first.Start, 0).UTC().Format(time.RFC3339)+
		", so windows of that time are refused or stay open: it keeps those rows, and asks for other copies")
}

func (n *Node) reportRoom() {
	n.reportFlawedRows()
	const advice = ": raise --max-history, give the agent a --data-dir if it has none, or write fewer series"
	switch n.settlement.Room() {
	case settle.Roomy:
		n.withdraw(ProblemHistoryFull)
	case settle.NearlyFull:
		n.report(ProblemHistoryFull, "this node's share of the history has nearly filled its room, so some of it may soon be lost"+advice)
	case settle.Overfull:
		n.report(ProblemHistoryFull, "this node has run out of room and dropped some of the history, which windows may now lack"+advice)
	}
}

func withRowDrops(others map[string]uint64, rows settle.Status) map[string]uint64 {
	drops := map[string]uint64{"row_failed": rows.Failed, "row_evicted": rows.Evicted}
	if maps.DeleteFunc(drops, func(_ string, n uint64) bool { return n == 0 }); len(drops) == 0 {
		return others
	}
	maps.Copy(drops, others)
	return drops
}
