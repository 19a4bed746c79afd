# A smaller simulator

**The problem.** A simulated node took 570 KB, so 200,000 did not fit in 100 GB. Half of that was live, and the collector doubled it. A heap profile of 6,000 nodes on the real day had these holders, in KB a node:

| Holder | KB | What was done |
| --- | --: | --- |
| Roster entries | 37 | Less spare room |
| Totals, their revisions, and the rows and counts decoded from them | 33 | Shared |
| Contacts and holders | 18 | Less spare room |
| Rolls | 16 | Nothing |
| Floors | 16 | Less spare room |
| Names of rolls, in a map for each version | 11 | Nothing |
| Saved state | 10 | Nothing: fleets of over 20,000 have no disks. |
| All | 266 | |

## What each change gained

These are of 1,200 nodes on the real day, 4 s after the sixth close, on one core. Each build ran three times, beside the others.

| Build | Live, KB a node | Allocated, KB a node | CPU, s |
| --- | --: | --: | --- |
| Before | 211 | 4,827 | 41.0, 41.9, 43.8 |
| Slices grow by an eighth, searches copy nothing, and swaps use the stack | 198 | 4,171 | 36.6, 41.4, 44.3 |
| **The same, and nodes share totals** | 170 | 3,122 | 33.7, 34.7, 38.4 |

Agents have the second row's saving too. Its gain in time is within the noise.

No run changes. A hash of every datagram and its time was the same for all three builds, and before and after for 300 nodes in 100 sites. `TestSameRunOnAnyNumberOfCores` now compares runs that share with one that does not.

The simulator also sets Go's memory limit to 96 GB, so the collector runs more often where it would have doubled the heap.

200,000 nodes that start at once had 174 KB each live after their second close, and 89 GB resident at most with `GOGC=200`. At that rate 400,000 have 70 GB live, which is within the limit. That size has not been run.

## How totals are shared

| Option | Outcome |
| --- | --- |
| One global map, by digest | The prototype. It never forgets, and serves every world in the process. |
| Each total keeps its decoded rows | Not built. An agent keeps many totals in its history, and would keep their rows too. |
| **A pool of weak pointers for each world** | Built. What is derived from a pooled total hangs on that total, and goes with it. Agents have no pool. |

Sharing would hide a node that keeps too many totals. So the test of flat memory does not share, and nor does `bench` up to 1,000 nodes.

## What was left

- **Entries of 24 bytes.** An entry has 112, of which half are zero unless its node has stopped or fallen silent. But a large region's block has only 80 to 170 entries, so packing would save about 5% of a node. It would touch every rule of the roster.
- **Rolls and names.** Each node learns other names, so it would need a shared map and one of its own. That would save about 4%.
- **Time.** The profile is flat: no function of the protocol has 3% by itself. We had hoped for one large cost. The nearest is the search for contacts to greet, with a tenth.
