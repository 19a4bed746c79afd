# When may a node give up its copy?

Three losses of confirmed writes had one shape: a node took its data for safe on evidence that did not show it. [One way to stop](one-way-to-stop.md) has the rule that they broke.

## A reply is not a disk

A keeper replied at once and wrote a second later, or far later on a slow disk. When its peers were killed just after a stop, a real agent lost all its 17 writes in one fleet of three.
The simulated store did drop unsynced rows, but no test killed the takers, and the checker excuses a lost disk while any other node is down.

| Option | Verdict |
| --- | --- |
| Sync before every reply | Not built. The reply would no longer share the acknowledgement's datagram, and a running sender resends to a keeper that has restarted. |
| A bit in every reply for what is on disk | Not built. Only the first keeper gives replies, so requests would need it too. |
| **Sync before replying to a node that is stopping** | Chosen. A row that changed hands in the last 20 s is a last copy until then. Nor is a holder released before the first keeper's disk has its rows. |

The first version gave a disk 1 s. Agents on one machine share a slow disk, so each further taker would have slowed it more. It has 4 s, and one that fails is passed over at once.

A strained stop also left other nodes' newest rows to their makers, which may have gone. One simulated scale-in of five lost a write so.

Seconds to the exit in simulated fleets of 40 at 10% loss, as the median and the longest of 80 stops:

| Nodes that stop together | Before | After |
| --- | --- | --- |
| 1 | 0.52, 1.43 | 0.55, 1.61 |
| 4 | 0.50, 1.33 | 0.54, 1.15 |
| 20 | 0.58, 1.38 | 0.65, 1.26 |
| All | 0.79, 1.14 | 0.79, 1.14 |

In the deploy of 150 labelled nodes on three simulated cores, the longest stop of four draws took 5.2, 5.8, 7.0 and 10.9 s. Before these changes it took 4.1 to 8.3 s in eight.
Asking each row's maker whether it still runs, and leaving the row to it, gave 4.7 to 11.0 s in eight, and was dropped.

## A goodbye is not a shutdown

The last node cannot tell a fleet that is shutting down from one whose new processes it has yet to hear. If it always waited, each restart of a whole fleet would refuse writes for 22 s more.
So it goes by what an exit would cost. With a disk that lasts, nothing is lost. With none, a failed one or an ephemeral one, it waits out its grace.

Waiting was not enough for the test, whose links are 3 s slower. The new process could not join in time, did not know of the old one unless that was a seed, and each call timed out before its reply.
A stop now calls the successors of those that said goodbye, gives its rows to one that has yet to join while it looks for a better, and skips the offers where a taker has nothing.

Three random schedules showed peers that a stop did not wait for. In `settling-nat` 210288 one had been cut off before the last majority's total, and in 3820235 and 3840088 those left were behind NAT, and so nobody's contacts. Both now count as missed.

## A keeper is not known to be up

A closed epoch's row went to the first keeper, and after a second to the others. If those had crashed too, each further choice took 5 to 10 s. With epochs under 3 s the next row even ended the watch on the last.
Of 21 real agents, three of a region were killed, and two more lost their disks 4.5 s after the next close. One minute then had 2,742 of the 2,791 writes that should have left. Of 60 simulated fleets 34 fell short, and none does now.

More ties would have sent ten minutes of the shelf to each stand-in. Instead that one row goes to peers that have just been heard, which pass it on like any other.

## Breakdowns

A strained stop gave all its records 3.6 s. When ten of twelve stalled nodes stopped, 2 of 6 simulated fleets lost some. It now asks the other holders, and waits for the records that none keeps.

Breakdowns of over 256 KB are left out of that wait, and remain a known issue. A strained root keeps them to itself, and in a deploy on saturated hosts three of them held its stop for 10 s, where the test allows 6.
On hosts that ran a fifth of the time they were lost even with the wait. The cure is likely to copy them while the root runs, which was not tried.

## The limit of a stop

Stalled agents took 35 s where 27 s is promised. Feeders had up to 10 s before the node's own 22.5 s began. One deadline now runs from the signal.
That cause is from reading, and the 35 s were not reproduced. With no taker and quick feeders, agents that were frozen for 0.9, 2.7 and 4.5 s at a time took 23, 27 and 30 s, before and after. A frozen process can neither see its signal nor exit.
