# A retry counted twice after a deploy of the keepers

Three of a region's four agents stopped cleanly within 0.3 s, and came back on empty disks. One took a confirmed write again.
Its one read of its earlier rows had run out after 8 s, and the empty log was believed.

The first guess was that a second read would do. A script of 16 such deploys failed in 3, and in each a read had succeeded:

| Why the result lacked the write | What the node does now |
| --- | --- |
| The keepers were new, and the stop had left the last row with another peer. | It weighs other peers' rows too, and reads again for its first 20 s if a keeper is new and the fleet is not. |
| It was the first keeper, and read its own rows since the others agreed with them. They had compared only whole minutes. | For those 20 s it always asks peers. |
| All seeds had restarted, and for a moment took themselves for a new fleet. | It reads again when it learns of a fleet. |

To make every new process wait 20 s would be simpler, but each new fleet and each single restart would decline named writes for that long.

**The fix was taken out again,** so this is a known issue. OTLP waits for the same check, and nodes that restarted together on their own disks refused exports for three more epochs, which the audit caught. Next, try waiting for new keepers only if the log is empty or a copy.
