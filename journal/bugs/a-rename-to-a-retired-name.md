# A rename to a retired name

A tester ran `web-new` beside `web`, retired `web`, and restarted `web-new` under that name. Both had a feeder of one id. New writes were called duplicates at their first try, so 83 of 177 counted, and a log was read again.

**Cause.** Every mark under the new name passed for that of an earlier process of this node, and the later one won.

**Fix.** A process of the new name that was counted while this log was being written under the former is another node. The log's feeders are then dated after that one's marks, so they stand, for later processes too. If the name was used only after the log's end, it may have been this node on another folder, and its marks still win.

**Test.** `own.TestARenamedNodeTakesTheNumbersOfItsNewNameOnlyIfThatDidNotRunBesideIt`.

**What is left.** A feeder that only the retired node had keeps its numbers, as for any replacement. If that node crashed, followers get no position, and flag the gap.
