# A stripe of no node

**Found by** the simulator's random schedules: `slow` 9345119 with series.

**How it showed.** A node restarted 10 s after a close, behind slow links. Asked for that epoch, it gave a final answer of all 11 nodes with no labelled metrics. A window over the same epoch had them, and so did a later read.
The HTTP API would call that answer `partial`, with no `labelled_counted` to say why.

**Cause.** The node sat the epoch out, and had made a total of its own idle part for the stripe. The fleet's never reached it. Reads of the past take such a total for none, but a read of a recent epoch took it for the stripe's figures.

**Fix.** A stripe's total of no node is no total, if the headline counts any. The read then asks peers and holders, or says `not converged`.

**Tests.** `series.TestATotalOfNoNodeGivesNoFigures`, and `TestAStripeOfNoNodeIsNotReadAsAnEpochsLabelledMetrics` for the schedule.

**Cost.** None.
