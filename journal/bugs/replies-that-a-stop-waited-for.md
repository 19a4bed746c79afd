# Replies that a stop waited for

**Found by** `TestShortAudit`, which failed in one whole run of three: an agent exited 4.04 s after SIGTERM, where 3 s is allowed.

## Tracing it

The 1.5 MB that agents sent in that epoch was no clue: every run of that plan sends 1.7 to 2.4 MB. Alone, the plan's 144 stops took at most 2.2 s, and 600 simulated scale-ins at most 2.3 s.
But the audit plays three plans on three cores, and in one order of four, two of them stop eight agents at the same instant. So we played three or four copies of the plan in step, with nine scale-ins each, and logged what each stop was waiting for.

Nearly all slow stops waited for rows. Some stalled for 4 s with requests that a peer had acknowledged and never answered. Saving had taken under a second.

## Causes

1. **The reply was throttled.** A peer answers a stopping node's rows once they are on its disk, so the reply does not travel with the acknowledgement. It was paid for as a read, of which a node with late timers may send ten a second.
   Eight stops ask three peers about some 50 shards each. Replies expired unsent after 2.5 s, and the stop took that silence for a slow disk, which has 4 s.
2. **One request at a time.** A shard has one request out, of 64 KB, and each waits for the peer's disk. Six rows of 30 KB took six round trips.

## Fix

Such replies may also spend the budget for hand-overs, which a stopping peer's messages have already. A stop's request may have 256 KB.

| Four fleets on three cores, 288 stops, one run each | Median | Over 2.7 s | Replies held back |
| --- | --- | --- | --- |
| Before | 2.28 s | 75 | 9,440 |
| Replies paid for | 2.12 s | 29 | 6 |
| And larger requests | 1.99 s | 43 | 0 |
| And rows sent while the node still keeps its place (not kept) | 2.03 s | 34 | 1 |

The machine had other work, so the last three rows do not differ beyond chance. The last change tipped more hosts into overload, where a stop waits for its epoch.
With three fleets, larger requests alone took the median from 1.86 to 1.74 s. Simulated, they take it from 1.8 to 1.3 s.

**What is left** is CPU. A scale-in of this plan costs two CPU seconds, spread thinly over decoding, sending and garbage, so on saturated cores stops still pass 3 s. That is the known issue of slow stops on saturated hosts.

**Wrong guesses:** a record whose successor had gone, since that wait also ends at 4.0 s; and a slow disk. The simulator showed nothing until its disks took time, because a reply that travels with the acknowledgement is free.

**Tests:** `faults.TestBusyPeersReplyPromptlyToAScaleIn`, whose stops take up to 4.9 s without the fix and 1.7 s with it, and `faults.TestAStopPassesLargeRowsInFewRoundTrips`.
