# A minority expected 91 nodes of 90

**Found by** `faults.TestADeployOnCollapsedHostsGivesNoWrongStatus`, in 2 of 48 runs with other losses. For one epoch a few restarted nodes had a `partial` answer that expected one node too many.

**Cause.** A new replica has only some of a region's names. A node that it first sees sitting out an epoch has just started, so it counts that one as added. The region's own report overrules that, and in both runs the maker lacked it.

| Why it lacked the report | Rule now |
| --- | --- |
| An offer has only the reports that earlier ones had not. Those had gone to the maker's last process, and the repeats of later offers reached the new one. | An offer with a node that sits out always has that node's report. |
| It had the report in the epoch of the restart. In the next it was nearly alone, and its copy still held the node for new. | If the report from home says that none was added, the copy notes that the node may be older. |

**Not chosen.** A copy abroad could count no node as added by a roll alone. But then a newcomer could take the place of a silent node whose name is lost, and too low a count is the worse fault.

**Test.** `roster.TestARestartAbroadIsNoNewcomerToACopyThatLacksItsName`, which fails without either rule.

**Cost.** A repeated report of about 20 bytes, in offers that have a restarted node.
