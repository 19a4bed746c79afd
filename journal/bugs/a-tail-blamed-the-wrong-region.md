# A tail blamed the wrong region

**Found by** a tester, inside a cut.

| How it showed | The cause | The fix |
| --- | --- | --- |
| `answer --tail` blamed the wrong region under "converged: 9 of 9", and exited with 0. | Each table is a read of its own, and its status was dropped. | A partial table says so, and the command exits with the worst status. |
| That window by region had a third of the readings at a coverage of 1. | Its figures were the regions' sum, and its counts the fleet's. | If the regions have less, it counts only their nodes. |
| With two of six epochs missing, it still passed `min_coverage=0.9`. | Coverage leaves missing epochs out. | The share of epochs that are present must reach `min_coverage` too. |

**Tests.** `cli.TestATailsTablesHaveTheirOwnStatus`, `past.TestAWindowByRegionCoversOnlyTheRegionsWhoseRowsItHas` and `render.TestAWindowsMissingEpochsCountAgainstItsLeastCoverage`.

**Cost.** `min_coverage` refuses a window that began long before the fleet did.
