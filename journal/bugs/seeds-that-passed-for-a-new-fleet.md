# Seeds that passed for a new fleet

Ten of twelve real agents stopped cleanly and came back on empty disks. One found no position for its followed log, and skipped 172 lines.

Five more runs showed why. In three, agents said within a second of their start that they had no position, and then took their own predecessor's numbers for those of a twin. In one, an agent lost 84 lines, and counted six retries and an OTLP request twice.
All the seeds had gone, so the new processes knew only each other, and the roster was sure that no name had run before. The two that stayed tried a lost contact every 5 s.
If a close came first, a named write was taken, and that ends the wait for a predecessor.

We had guessed that the stops' rows were late in reaching their keepers. The first simulation did not help: it failed in 1 of 60 deploys, since it timed the stop and not the start. With starts just before a close, 17 of 60 failed.

| Option | Outcome |
| --- | --- |
| Read the skipped lines once the position turns up | Not built. It would not take back a doubled retry. |
| Every process with a new name waits | Not built. It would decline writes in each scale-out. |
| Wait for 5 s unless the roster has older names | 6 of 60 still failed. The names of those that stayed come before the node's own past does. |
| **The same, or if the node joined a fleet with no total** | None failed. |

A new fleet pays for this: its named writes wait until 5 s after the start, which is within the epoch that a node sits out in half of all starts.
So that 5 s are enough, the few nodes that are left of a fleet try their seeds and lost contacts as often as eight would. If they are cut off for longer, the manual's limit applies.

A follower whose first write is a duplicate now asks again, where it used to give way to a twin that did not exist.
