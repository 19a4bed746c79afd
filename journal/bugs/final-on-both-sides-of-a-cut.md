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

**What is left,** by reasoning. A node learns that it is cut off up to an epoch and a half late. And for some seconds after a heal, the keepers' sums may still be those of one side.
