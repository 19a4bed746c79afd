# An hour that expired early

**Found by** an independent test of the core. It is **open**. No fix has been built, and it has no test in the repository.

**How it shows.** All clocks were a day ahead for five minutes and were put right, and the agents restarted. A minute that had been final at 400 then gave 503. The day had 4 of 404, with `owed` 0, though it was `partial` and not final.
That happened in 5 runs of 5. In the four that were watched further, the minutes came back just after the next full hour.

**Cause,** by reading. The minutes expire under the wrong clock, and only their makers keep them. When the clock returns, nothing has them offered or summed again until the hour is summed.
