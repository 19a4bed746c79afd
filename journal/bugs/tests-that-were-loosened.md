# Tests that were loosened

**Found by** the review of 78fb152, which compared the tests with those of c5aead8.

| What had changed | Now |
| --- | --- |
| 41fd3ab deleted the case of a seed that hears the others and is not heard. | `TestASeedWithoutJoinThatIsCalledIsNoFleetOfOne` has it again, and passes. |
| d63c166 and c2d7bcb let unread labelled metrics cost 7.5 times their size, where it had been 2. | `TestUnreadLayersCostAtMostTwiceTheirSize` has the old limit. |
| 7dfb2d9 let a node that dies just after a close be missing from the stripes. | `TestStripesLeaveANodeWithItsHeadline` has the old demand. |

## Up to e10c37fd, and since

**Found by** the design review of e10c37fd. A second reader, who wrote none of these changes, tried each strict form on b6908d19.

| What had changed | Verdict |
| --- | --- |
| 95fadaf1 made three cases of slow links expected failures. | All three are ordinary tests again, with the same fleets and no excuse. |
| 65578f5f expects 71 nodes where there are 70. | The test still demands one exact count, and 70 cannot be had. A node on an empty disk whose name is lost gives the same input as a newcomer, for which `TestNewcomersDoNotTakePlacesWhoseNamesAreLost` demands one more. To expect too few is the worse fault. `TestNodesWhoseNamesAreLostAreKnownOnceAllAreBack` holds the recovery. |
| 5870f2ba dropped a wait of 10 s behind roots that are 2 s slower. | Not restored. The test's two fleets meet it, with 8.3 and 0.6 s, but 4 of 24 draws of their losses take 10.4 to 11.9 s, and pass every other check. No promise gives that wait. With the rule on very slow peers taken out, the present test fails after 4.1 s. |
| 42c85c3b lets a window of the audit lack a labelled metric. | Weaker, but the old rule refused right answers. A window states `labelled_counted` only if that differs from its `counted`, so `counted` is then all that it claims of any stripe. The metric may be absent only if, in every epoch, that many nodes did not write it. A window that counts every node has no excuse. This is from reading the judge. |
| d13b67ee lets pods that are all deleted at once exit with 6. | The old 0 was the bug: their folders are ephemeral, and the history goes with them. In one run 11 of the 12 exited with 6, and all 14 other stops with 0. Which pod finds a peer that stays is a race, so neither status can be demanded there. `agent.TestAnEphemeralAgentSaysWhatGoesWithItsFolder` demands the loss to be reported. |
| 776ad9c2 tries five times to have agents sign off. | Stricter: it had skipped. None of 12 runs on a busy host needed a second try. |
| 776ad9c2 limits the CPU for batches of histograms. | As strict as before, but it could [fail by chance](two-tests-that-needed-an-idle-host.md). |
| bdbf1198 moved a change of region on an unknown machine to the test of clones. | Weaker: the lines count twice, flagged, and two of its cases were dropped. One is back, and the old demand is an expected failure. |
| acf8adf2 counted grafts as the rows' index, which `TestMemoryIsFlatUnderChurn` leaves out. | An excuse, since nothing else reads that figure, and it is gone. The test passed without it, with growth of 8.5%. A node had 0 to 139 such records after 400 epochs, and 0 to 34 after 800. None outlasts its row. |

The fixes of those last commits were then undone, one at a time. Four had no small test that showed it.

| Fix | Test that now fails without it |
| --- | --- |
| The agent's call to save a sign-on | `agent.TestANodeThatSignsOnAsksForASave` |
| A sum takes its parts' series | `summary.TestASumOfClustersTakesTheSeriesOfItsParts` |
| No empty endings | `own.TestRowsOfDatedWritesLeaveNoEndingsToSort` |
| No records of idle grafts | `settle.TestNoRecordOfAGraftStaysOnceNothingIsLeftToDo` |

The map that folding sizes once has no test.
