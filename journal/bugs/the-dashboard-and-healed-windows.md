# The dashboard contradicted healed windows

**Found by** the check that opened this round, in a browser.

| What showed | Cause | Now | Test in `dashboard` |
| --- | --- | --- | --- |
| A minute that had healed to 12 of 12 was said to count 8, and to lack a region. | Live epochs overruled the window. | They add detail only where the window itself falls short. The live charts say that longer ones heal. | `TestAHealedWindowHasItsOwnCounts` |
| Each new minute dipped for a minute. | It was fetched once, before its last epoch had come. | A new step that is short is fetched in each epoch, and is not drawn for the first two. | `TestANewStepIsAskedForUntilItsLastEpochHasCome` |
| A dated write left a past window's tile, tail and regions stale. | A final window was never asked for again. | It is, once a minute, and the breakdowns follow its figures. | `TestAFinalWindowFollowsADatedWrite` |
| In long ranges, incidents that had ended lasted, and new ones were absent. The charts did not say that they end early. A step of only dated writes read "NaN%". | The last step was taken for the present. Such a step expects no node. | Incidents go on into the live answers, and a note gives the charts' end. | `TestALongRangeSaysWhereItEndsAndHasThePresentsIncidents` |
| Under a filter on regions, "every expected node is counted" stood above a silent node. | The filter narrows the counts, and not the list. | The sentence names the chosen regions. | `TestAFilterOnRegionsVouchesOnlyForThose` |

The cost: one more read a minute for a past window in a visible tab, and one an epoch while a new step is short.

The [rate of a backfilled window](a-backfilled-windows-rate.md) needed a change to the API.
