# A leave that all rosters lost

**The problem.** A node left, and all others crashed before their next save. They came back with it listed as up, it aged out, and windows that had all its writes said `written_off: 1`.
The known issue named only ephemeral fleets. A lasting node did the same: its rows showed a stop, but not that it was for good.

| Option | Verdict |
| --- | --- |
| Save the roster at every leave | Narrows the gap to a second, and a restored disk reopens it. A fleet that scales all day would sync all day. |
| Write off at once, and cancel that if the rows show an end | A final window would change its `written_off`. |
| Let the shelf's sum ignore a write-off after an end | A sum sees one minute, and the end is in an earlier one. |
| **Read the node's rows before writing it off** | Chosen. Neighbours did so already for lasting nodes and for known stops. It delays a write-off by one read. |

A leaving process now sets its last row's `Ephemeral` bit, which already meant that the disk will not be back. So no format changes, and earlier releases read that bit only in rows that have not ended.
A read that fails is made again at the next close, for every kind of fate. Before, one failed read left a lasting node that had stopped awaited until it was forgotten.

**Test.** `TestANodeThatLeftJustBeforeAllCrashedIsNotWrittenOff`, for both kinds of disk, both kinds of end, and fleets of 7 and 69.
