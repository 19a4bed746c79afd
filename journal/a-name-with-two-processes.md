# Who is owed when a name is reused?

## The problem

Windows were [owed by name](owed-by-name.md), and any process of a name spoke for it. If an agent was cut off and another took its name, minutes turned final without the first one's writes, and grew after the heal.
[Two histories look the same](bugs/keepers-behind-a-sync.md#a-name-that-is-reused-during-a-cut): the first process may have crashed for good. We had taken that as a reason to leave it.
But a crash and a cut also look the same for a node whose name nobody takes, and there the fleet waits.

## The rule

**A process is owed until it is seen to have ended,** whoever has its name. It has ended if it stopped, if an operator forgot it, or if a later process holds something that only one can hold: its log, or its socket on the same run of a kernel.
Until then it is owed for `--forget-after`, and later windows stay open for eight days, as for any silent node.

Each process's rows say which disk and seat it has, in nine bytes. A process that finds another, in the roster or by its calls, reads the name's rows from their keepers. Its pages then claim that disk's epochs.
All rows of a name meet on one shelf, whose sum counts the claims that no row of that disk pays. The live answer counts the claimants, so a minute is owed before its sum has come.
A process that stops while it awaits a silent one does not end the name, so the roster goes on expecting that.

## Options

Only the last was built. The others were dropped on the cases given, which were argued and not run.

| Option | Where it fails |
| --- | --- |
| Mark the epochs between the two processes, which are owed anyway | There are none if the second starts in the epoch of the cut, or before it. |
| The successor leaves a hole in its cover of the name | With two processes cut off, the first to return covers the other's hole. |
| The keepers look for a process whose rows end with no stop | A region that is cut off takes all three keepers of its rows with it. Only the roster has copies abroad. |
| The roster lists each name's processes | Most nodes of a large fleet hold only keys. And a stop that the roster missed would keep all windows open for eight days. |
| The same address proves that the first has ended | An address can be moved, and that is one way to cut a machine off. |
| **Claims, with evidence from both the roster and the rows** | |

## What it costs

| A process crashes, and its name comes back | Windows |
| --- | --- |
| On its disk, also after a reboot, as a restarted container does | As before |
| On an empty disk, at the same address of the same running kernel, as with no `--data-dir` | As before. The seat proves the end. |
| On another machine or in a new pod, without its disk or on a copy of its files | Owed for 20 minutes. Those with an `end` are not final for eight days, or until `peerstat forget NAME`. |

The last row is what the same crash already cost if the replacement had a new name. Figures are the same in each case, and only `final` and `owed` differ.
The Debian unit hides `/proc/sys`, so its agents have no seat, but they do have a disk.

A clean stop costs no read, since the roster now remembers each name's last stop beyond its return. The successor also covers the epochs since that stop, which it may find only in the rows. That mended the minutes that stayed owed after a stop which the fleet had missed.

## What is left

A snapshot of a whole volume keeps the files' dates. If the fleet has later rows of the original, they show it to be a copy. If it has none, the copy is bit for bit a disk that is back after a crash.
To await the original then would cost eight days after every power cut, so it is [a limit](../docs/limits.md#what-no-design-can-tell). `TestAnExactCopyOfADiskPassesForItsReturn` plays both histories.

## Wrong guesses

- *A new process learns from the roster that its name is old.* Copies are compared by digests, which leave that out. Where all of a region's nodes were replaced at once, one of three never learnt it. Keepers abroad now reply to such a node.
- *Two processes of a name can both keep rows.* When a region met its replacement, each kept the shelves for itself, and 75 writes were still missing four minutes after the heal. The younger now declines.
- *A sum that has the first process has the second too.* On real agents the sum that the first had made inside the cut outweighed the majority's for some seconds, and had no claim in it. A sum now owes the claimants that the live answer counts and it lacks.
- *Each successor can find the first process for itself.* It read only three minutes back, so a successor that restarted on an empty disk later than that dropped the claim. On real agents a minute then lacked 572 writes, and was final. A successor now carries on the claims in its predecessor's rows, and any row that covers the name has them. Of 24 random chains of successors, 10 failed before.
- *Once the epochs in which a node aged out are paid, it owes nothing later.* Its newest two minutes are not yet due in the history, and their live answers count all whom they expect. In 5 of 16 returns the last minute was final for up to 9 s without it.
  We first had readers hold a new minute open if those before it had more nodes. That relied on the newest rows coming first, and at 10% loss 6 of 18 returns still had an early `final`.
  Now the node's own pages hold later windows open, and it withdraws that once its rows have had time to rise. A stop withdraws it at once, since a disk that never returned would keep windows open for eight days.
- *A process knows of its predecessor by the time it can stop.* One that stopped 0.2 s after its first start had joined, and ended the name, but had yet to get the roster's entry. Its log then vouched for the next process. That was 2 of 96 fresh chains.
  A process now ends its name only once the roster has answered, and its log keeps the question until then.
