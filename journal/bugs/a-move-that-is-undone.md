# A change of region that is undone reads a log again

**Found by** an independent test of operations. It is mended if the process in between had the folder or a copy of it, and **open** if that had an empty one.

**How it showed.** A node that followed a log ran for three minutes in another region, and came back on an empty disk. Keepers gave it its old position.
Windows had 9,477 lines for 5,256, and three `final` minutes were doubled with no flag. A change of name did the same, and so did a return to the untouched old folder. OTLP growth doubled with them.

**Cause.** To the returning process this looks like three minutes of downtime, after which it must resume.

**Fix.** The process in between finds the former id in its log, and leaves a mark under it. If that mark is later than the returning log and than all that the id has marked, positions are void and totals take a new base.
A clone leaves such a mark too, and must not cost its original a position. So unless its process had the same seat or machine, the mark only has the backlog flagged, and only if the original has not run since. At first a clone cost a running original its OTLP totals at the next restart.
A tester of the fix then cloned a stopped node, which lost its backlog on its return: 412 of 1,065 of OTLP growth, and with an exact copy in another region 465 of 1,090 lines.
So the mark is now left only with the first named write or total, and a possible clone's costs no total. Another tester showed that one numbered write to an exact copy in another region still did it (301 of 860), so that too is now a possible clone.
A move to another machine, if undone on the old folder, therefore still counts lines and OTLP growth twice, flagged.

The error of the read under a former id was also dropped, so a snapshot passed for whole if those keepers were away at that moment. They are now asked until they reply.

| Four real agents, 998 lines and as much OTLP growth | Lines before | After | Growth before | After |
| --- | --- | --- | --- | --- |
| Renamed on a copy, back on the old folder | 1,695 | 996 | 1,682 | 968 |
| The same for a region | 1,695 | 996 | 1,682 | 969 |
| Renamed, back on an empty disk (999 before) | 1,698 | 997 | 974 | 967 |
| Renamed and back, on one folder | 998 | 998 | 973 | 973 |

What is short is flagged. The cost is one small row for each move of a node that has feeders, and the lines between the last stop and the return.

**What stays open.** A process on an empty folder knows no former id, and the returning one does not know its id. They would have to meet under a third, made of the machine.
Keepers are chosen by region, so that id would need a region with no nodes in every sum, and it was not built. On an empty disk the backlog is flagged, since only keepers had the position. On the untouched folder it is not.
With no `--data-dir` the folder follows a rename, so this takes a change of both settings.

To flag or refuse the untouched folder, its process needs some sign that another ran meanwhile. These were weighed, and none was built.

| Sign | Why not |
| --- | --- |
| An absence of over a minute | Every reboot would flag its backlog, which is right. |
| The roster says that a newcomer replaced the name | Any scale-out does that. It lasts an hour, and misses a change of region. |
| A file outside `--data-dir` that names the last agent of an address | A container or a private `/tmp` loses it, and the agent would write where it was not told to. |

A follower that runs through both changes needs no sign, since it goes back by 10 s at most.

**Tests.** `own.TestAPositionIsNotGivenOnceAnotherIDHasReadOn`, `TestAChangeThatIsUndoneWithItsFolderKeepsThePosition`, `TestAPossibleCloneCostsItsOriginalNoPosition`, `TestACloneOfAStoppedNodeCostsItNoBacklog` and `TestTheKeepersOfAFormerIDAreAskedUntilTheyReply`.
`TestAPositionIsNotGivenOnceAnotherIDHasReadOnWithoutTheFolder` and `TestAPositionIsNotGivenOnceAnotherIDHasReadOnOnAnUnknownMachine` hold what no design avoids, as [the limits](../../docs/limits.md#what-no-design-can-tell) state it.
