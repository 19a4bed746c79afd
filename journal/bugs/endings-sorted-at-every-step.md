# A node on an empty disk spent most of a core on its own loop

**Found by** a tester of [the read of six days](retries-with-no-flag.md), which brought it.

**How it showed.** After 12,000 dated writes and a lost disk, the wait for the predecessor took 90 s of CPU in 120 s, where it had taken 5. Writes took up to 0.4 s. No figure was wrong.

**The cause.** Each row of dated writes has a boot of its own. The node kept an empty ending for each, and sorted them all at every step.

**The fix.** Empty endings are not kept. The tester's case was run again, and took 7.9 s.

**Test.** `own.TestRowsOfDatedWritesLeaveNoEndingsToSort`.
