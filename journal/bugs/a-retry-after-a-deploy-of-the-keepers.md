# A retry counted twice after a deploy of the keepers

Three of a region's four agents stopped cleanly within 0.3 s, and came back on empty disks. One took a confirmed write again.
Its one read of its earlier rows had run out after 8 s, and the empty log was believed.

The first guess was that a second read would do. A script of 16 such deploys failed in 3, and in each a read had succeeded:

- The keepers were new, and the stop had left the last row with another peer.
- The node was the first keeper, and read its own rows since the others agreed with them. They had compared only whole minutes.
- All seeds had restarted, and for a moment took themselves for a new fleet.

| Option | Outcome |
| --- | --- |
| Every new process waits 20 s | Not built. Each new fleet and each restart would decline named writes for that long. |
| Wait while a keeper is new | Built, and taken out. Nodes that restarted together on their own disks refused OTLP for three epochs. Limited to empty logs, it would still hold up a scale-out, and would miss a keeper that has gone and is not back yet. |
| Drop the double when the marks meet | Not built. The retry is in a live answer by then, and a row cannot give one write back. |
| **Wait for the predecessor's last row** | Shipped. |

The last asks for proof where the second looked for a cause of doubt. A stop marks all its feeders in its last row, and says so there. The roster knows whether the name has run before, and in which epoch it last counted.
So a new name, a sound log and a clean stop cost no wait: `TestAnOrdinaryStartHoldsUpNoNamedWrite` has five such starts. A crash that takes the disk leaves no proof, and costs 20 s.

On real agents with busy cores, 66 retries still doubled after clean stops, since the 20 s ran out first. A read took only the heaviest keeper, which was often the new process itself, and busy hosts hold an open minute back.
So the read now joins the rows of all whom it asks, and the wait is two minutes while they lack an epoch that is known to have counted the node. A wait that runs out gives no position: one from an older process had doubled 706 lines.
That in turn lost 7 lines, when a process that had crashed earlier in the same minute passed for a later one. Marks now date it.

The uptime in replies stays, since saved answers have come to use it.
