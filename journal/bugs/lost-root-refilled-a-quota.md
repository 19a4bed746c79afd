# A lost root refilled a quota

**How it showed.** A key used 4,000 of 5,000 on the smaller side of a cut. A tester restarted that side's root on an empty disk, and the key got 9,250 in all.

**The cause.** A minority's root books nothing. It holds the use, and publishes only a lower bound. The bound outlived it, but the next root's sum began at zero, and counted for nothing until it passed the bound.

**The fix.** A root that has much less use than the bound raises the bound by each epoch's admissions. Those are reported apart from the use, so they are never the old use arriving late. "Much" is a sixteenth of what is left, which a lost disk may lose anyway.

**What is left.** The larger side's use in that cut and the lost use were merged by the higher figure, until [holdings](lost-root-beside-use-on-both-sides.md).

**Test.** `limit.TestASideKeepsItsUseThoughItLosesItsRoot`. Without the fix a quota of 4,000 admits 6,413.
