# Keeping breakdowns, history and names without gossiping them

The archivists and their refill have since been [replaced by rows](answers-as-rows.md).

## The problem

Operators want an answer's breakdown by region, the last hour of answers and the names of
missing nodes, from any node. The allowance was 200 bytes per node per epoch, 50 of them
across regions, on a day when 2% of nodes crash every epoch. All figures below are simulated,
at 1,000 nodes over the second half of an hour, unless they say otherwise.

Arithmetic ruled out the plain designs before any was built:

| design | cost per node per epoch on the bad day |
| --- | --- |
| every restarted node copies the hour (about 400 KB) | 8 KB |
| every restarted node copies an eighth of it | 1 KB |
| three copies of each breakdown (about 20 KB), all repaired after each crash | 430 B |
| a heartbeat to a watcher each epoch | 100 B |

## What was built

**Breakdowns stay where they were made.** Their holders are drawn by the lot that draws the
roots, so most of them have the breakdown already. A root whose total lost copies only the
regions that differ, which it names by hash. The lot runs over the regions that the total
counts, so each side of a partition finds its own holders.

**Six archivists refill unasked, and everyone else on the first request.** A node asked for its
history draws on neighbours first, then on the archivists.

**Watchers ping only when asked.** A silent node's last sighting comes free from the totals:
while a region lacks nobody, a ward that was up at one close was up at the next.

## What went wrong

- One page of 48 KB at a time did not fetch a breakdown of 250 regions and 80 metrics within
  20 s at 10% loss. Eight pages at once take 3.8 s (at 1,000 nodes; the failure was at 500).
- The first version added 183 B per node, 95 B of it across regions, and 15 KB to the mean of
  each epoch's busiest node. Archivists then preferred sources at home and took one page an
  epoch, there were six instead of eight, far watchers were refreshed every 30 minutes instead
  of 10 and only for regions of up to 16, and a registration lost its third datagram. That
  still measured 202 and 62 B, so the difference of two runs is noisy by tens of bytes.
  Counting messages by purpose gave 41 B for registrations, 20 for copies, 12 for walks and 12
  for refills, before retries. With repairs cut to a quarter, two seeds measured 159 and 66 B,
  50 and 31 B of them across regions, and 7 and 3 KB for the busiest node.
- A node that had left was listed as silent in 15 of 120 runs. A former watcher, never told of
  the leave, kept dating it from whole totals, because the region expected one node fewer. My
  first fix stopped the dating at a total with a leaver; it failed because the watcher had
  heard the node just after that close. Findings are now ranked by when the watcher last
  heard the node itself, and none of the 120 runs fails.
- In a fleet of six, three faults seemed to take both far watchers of a fourth node. Fleets of
  up to 64 have four.
- A breakdown that all nodes want would have come from three holders. A node now serves two
  readers and refers the rest to them. With 500 nodes asking at once for 10 KB, the busiest
  sent 220 KB in that epoch, and the last reader waited 3.3 s.

## With totals that only grow

A total became a first total plus revisions, whose makers may differ. Three ways to get the supplements into a breakdown:

| option | why, or why not |
| --- | --- |
| The maker of a revision sends its regions to the other roots. | Two more copies of every supplement, and none if it dies first. Not built. |
| The engine hands over each revision's regions, chained by total. | A root that takes over has only the end of the chain. Not built. |
| Each root keeps every part that it is sent, and picks those that lead to the versions in the total's manifest. | Built. It sends nothing, and does not care who made the total or how the latecomers were batched. |

A breakdown is now named by its fingerprint alone. Its holders had still been drawn by the old lot, so a root sent all of it
to three strangers: 40 KB with two metrics and 1.5 MB with 80. With the engine's own draw the busiest node's asks and replies
were 0.6 KB on the ordinary day, 3.6 KB on the bad day, and 0.9 and 38 KB in two runs of that with 80 metrics. The 38 KB is one page to a holder
that was not a root, which now copies 40 KB an epoch.

Placing only after the seal was considered. It leaves one complete copy for ten seconds whenever the other roots have missed a region's part,
and topping them up early costs only those parts. So headlines are placed early, and stripes' regions, which are a megabyte or more, at the deadline.

A root still sent 15 to 20 KB in 4 epochs of 19 on the real day. I expected three holders fetching from one root, but it was one copy of 11 to 13 KB, to a holder
that had crashed or was a stand-in, in the epoch in which that root was already the busiest node. Passing the copy on would have saved nothing, and a share from each root only half.
So until the next close a root only tops up holders that lack one piece or at most 1 KB, and gives up a site where anyone is silent. The whole copy leaves ten seconds later, when the node is
a root no more: for that long such a breakdown has one holder fewer. A mute root's asks fell from 11 KB to under 2.

**Refills** took the first source that had an epoch. Inventories now give each epoch's weight, the heaviest wins, and a minority's total waits for every source.
At first a heavier total that turned up later replaced one that had been fetched. An independent check saw a final answer change that way, so none is replaced now.

**Missing nodes** were those that a watcher could not ping, so a star listed counted nodes. Every counted node already holds its cell's manifest, as proof of
its own place, so watchers look their neighbours up there and ping only the rest. Getting the scan through a star took three tries. With 20 seeds and four askers
each, one patient last try left a dead node unnamed in 4 lists of 80, and two in 2. Keeping every overdue ask open while the next is made left none.

**State grew by 5%** from 1,000 to 10,000 epochs under churn, from 250 to 263 KB a node. I suspected the names that watchers keep, but two heap profiles put 8 of the 13 KB
in the map of records. It holds no more entries, but its keys never repeat, so deleted slots pile up until it doubles. It is now rebuilt every 32 epochs.

## What it does not do

After a whole hour of the bad day, in which each node crashes about seven times, every total
is still there, but 263 and 277 of 359 breakdowns were gone. Keeping them is the 430 B above.
A restart by SIGTERM hands them over, and so loses none in the tests.

A scan waits out its 8 s if a node dies while it holds part of it. That happened in the one
run at 10,000 nodes on the bad day.
