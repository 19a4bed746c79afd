# Seeing every node's release and problems from any node

## The problem

A half-upgraded fleet with a broken node looked healthy from every other node. The roster had each node's release, but only on its block's keepers, and no problem left its node.
The list had to work at 200,000 nodes and 10,000 sites, with an exact count, no traffic at one node that grows with the fleet, and no cost to a calm fleet.

## Options

Only the last was built. The others were rejected on paper.

| Option | Why not |
| --- | --- |
| A built-in labelled counter for each release and problem | Counting releases adds a series to every epoch of a calm fleet. The series would appear among users' metrics and in their history. |
| A count of troubled nodes in each region's row, and their codes in the roster's labels | It is free while all is well, but a starved host would announce its problem when it can least afford to. Releases would still need a question to each of 10,000 blocks, from one node. |
| Asking each block's steward, as `members` does | The same 10,000 questions |
| **A roster question that each node passes on and adds up** | It costs every node one question and one answer, but only when a user asks. No other datagram changes. |

## How the ids are split

Inside a region a node has a contact at every distance, so it splits by prefix. Between regions the only sure contacts are the neighbours on the ring, so it splits ranges, into up to four on each side.
The API surveys only with `health=true` or `problems=true`, so programs that poll `/v1/members` cost what they did. A node takes part in at most 64 surveys in 10 s.

## What failed

- **Clocks.** A node that was 2 s ahead went unheard, because the replay guard refuses its datagrams. It still answers hellos, so the peer that asks it now reports the offset. Three hellos at one instant missed it in 2 of 16 surveys at 10% loss, probably because the guard takes identical copies for replays. Spaced by 200 ms they missed it in none.
- **Guests.** Hosts first asked the guests whose address named them. A guest that has just moved still has its old host's, and 5 of 30 surveys of 240 nodes lacked one or two. Asking those that have called lately lost none in 30. A guest answers only the first host that asks.
- **Runs of sites without contacts.** Three neighbours on the ring that have only guests hid the regions behind them, in 2 of 12 surveys of one fleet. Such a range is now approached from its other end.
- A guest whose NAT has changed its port cannot be reached until it next calls, within 10 s. It is counted as unheard.

## Figures

Simulated fleets have 10% loss and ten nodes with a problem (`faults.TestASurveyBurdensNoNodeOfALargeFleet`, one run each). Bytes are all that the asker received meanwhile.

| Fleet | `members --problems` | `members` | The list alone, as before |
| --- | --- | --- | --- |
| 5 real agents on one machine, five runs | 12 to 14 ms | 13 to 14 ms | |
| 100 real agents on one machine, five runs | 23 to 29 ms | 25 to 30 ms | |
| 2,000 simulated in 400 sites | 2.3 s, 6.3 KB | 3.7 s, 179 KB | 2.1 s, 212 KB |
| 10,000 simulated in 2,000 sites | 3.1 s, 7.3 KB | 14.4 s, 1.1 MB | 12.8 s, 1.1 MB |

A survey added 200 to 250 bytes to what the mean node received. With one seed, the real, starved and queue days of 200 nodes gave the same reports before and after, line for line.
With `--region`, the asker of a fleet of over 64 regions first fetches the total's list of regions, as `members` always has. That does grow with their number.
