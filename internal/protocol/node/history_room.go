package node

import (
	"maps"

	"peerstat/internal/protocol/settle"
)

// ProblemHistoryFull says that the node is about to lose some of the history for want of room, or has.
const ProblemHistoryFull = "history_full"

func (n *Node) reportRoom() {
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
