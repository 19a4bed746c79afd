# Nodes that stalled once outranked a window's worst

The check that opened this round found it. `by=node&sort=p99&top=5` listed five nodes whose p99 was 20, and not the one at 200.

A minute names only its worst nodes, and a node was ranked by the minutes that named it.

It now ranks by the least that its quantile can be over the whole window, and the answer warns if it may belong higher.
The first try did that only for quantiles with no value. But a stall of under 1% is within the rank error, so those had one.
`summary.TestAStallInOneEpochDoesNotOutrankAWindowsWorstNode` shows it. A node that no part of the window names is still unknown.
