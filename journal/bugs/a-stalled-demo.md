# The demo blamed its agents for its own stall

The demo's tests failed now and then on a busy machine. Its relay and its recorder run in its own process, so while that does not run, no node reaches another, and answers are seen late.
The checker knew nothing of that. Stopping the demo for 7 s made it report a broken promise, and exit with 3. An epoch in a stall may also have no readings, and an alert of that epoch had no p99.

Each option ran the tests of cuts, while all their processes were frozen for 0.2 to 4 s about every 20 s:

| Option | Failed | Why |
| --- | --- | --- |
| Record each stall as a pause of every process | 3 of 24 | Paused nodes are left out of a side, so rows said `not converged` of nodes that had answers. |
| Do that for the verdict alone | 1 of 24 | A stall that ended before the close had moved the scripted cut into the adding up, and every node was still demanded. |
| Judge an epoch that met a stall as paused throughout | 0 of 36 | Chosen. `TestAStallExcusesNoWrongAnswer` holds that figures are still checked. |

The alert gives the side's last p99 of the past minute. A stall that takes all of a scripted cut would still fail its test, and so did some 200 agents on two busy cores, whose answers were late.
