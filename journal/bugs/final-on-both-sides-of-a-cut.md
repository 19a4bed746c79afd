# Both sides of a cut called a minute final

**Found by** random schedules with dated writes. In 8 of 600, one node gave a final window with fewer writes than another had given before.

**Cause.** Each side had a whole copy of the minute, and each added the dated writes that it took. The rule for `final` looked only at the rows.

**Fix.** A window of the last eight days is final only on a node whose newest answer is a majority's, and does not lack the node itself. Two sides cannot both have that.
The second condition is for a node that hears the others and is not heard.

| Other option | Why not |
| --- | --- |
| Nothing is final while any node is away | A large fleet always lacks some. |
| Read a majority of the keepers, and call final only what they all have | Nodes do not agree on who the keepers are. Asking all five [used up the allowance](../settlement.md#wrong-guesses) when it was tried. |

**Wrong guess.** It looked as if one reader fell back on an older copy. In all eight, the two figures came from different sides.

**Test.** `faults.TestBothSidesOfACutAgreeOnAFinalMinute`, which was expected to fail.

**Cost.** A minority, or either half of an even split, has no final window under eight days old until the heal or a `forget`.

## After the heal

An independent test had seen two metrics disagree in a final minute, 5 s after a heal. Reads every 0.1 s repeated that in all of three simulated fleets: a node of the majority gave a final 19 where it had given 109, for some metrics or all.

**Cause.** The keeper that had been cut off was first again at once, and served its side's sum. Slices are compared by their counts of rows, and each side had one dated row.

**Fix.** A node marks its sums as one-sided while it is apart and for 20 s more, or 40 s if they have changed. At first all had 40 s, which `TestAFinalWindowNeverChanges` found too long. It says so in its replies to reads, and when it sends sums. A node that takes one in place of its own keeps the mark for 20 s, and so do the sums that it makes from it. No such sum makes a window final.

To hold `final` on each reader after it sees a heal would not do: the wrong reads came 2 s after it, before any answer. And a large fleet has some node returning at all times.

**Test.** `faults.TestAFinalMinuteNeitherShrinksNorMixesSidesAfterAHeal`.

**Cost.** In those fleets that minute was not final from 1 s until 43 s after the heal. No node of 300 was ever apart on a day with 10% loss. There are no more bytes on a calm day.

**What is left.** A node learns that it is cut off up to an epoch and a half late. In 1 of 27 cuts that began while a dated write was rising, the smaller side gave the older figure as final 10 s into the cut. `faults.TestAFinalMinuteDoesNotShrinkAsACutBegins` shows that, and no fix was tried.
By reasoning, the marks end by time, so hosts that take longer to merge the sums could outlast them. e10c37fd sets no mark, and passes none on.
