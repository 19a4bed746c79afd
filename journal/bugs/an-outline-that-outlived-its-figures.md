# An outline that outlived its figures

**Found by** the simulator's random schedules: `fuzz --mode restarts --series 200 --seed 9335028`.

**How it showed.** All 67 nodes stopped 7.3 s after a close, and were back 2 s later with their saved readings. That epoch's labelled metrics could not be fetched.

**Cause.** The first new processes met old ones that were still stopping, and took the stripe's outline from them. Its figures then went with the old processes.
The outline counted every node, and it was too late to give it up, so it kept the new root from adding up the saved readings.

**Fix.** A node that is stopping gives no peer an outline that it has had for over 1.5 s. Where the fleet runs on, others give it.

**Test.** `TestAWholeRestartCountsAStripeAfreshThoughItsOutlineLingers`.

**Cost.** A latecomer whose parent is stopping gets its outline from the next parent.
