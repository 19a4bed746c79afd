# Who carries thousands of sites to the root?

The root got [every site's part](thousands-of-sites.md) twice, and with 2,500 sites on busy hosts no whole answer came.
This entry is about the tree. [Zone sums](zone-sums.md) has what its carriers and the root say to each other.

Figures are simulated, on the real day with `--cost 100us --batch`, unless stated. *The quarter* is `--nodes 7500 --sites 2500 --cost 400us --per-core 20 --mbit 25 --seed 2`.
It has two busy epochs, and in the second the root is paused for 1.7 s. It overstates the cost of each of the root's children four times.

## What is built

**A zone is the sites whose region ids begin with the same bits.** 65 sites form 2 zones, 400 form 16, and 2,500 or more form 64.
No rule for adding rests on it. So nodes may disagree about zones or carriers, and lose only time.

A head has three routes, and tries each only once the one before has failed (`rollcall/abroad.go`):

1. **Its zone's lead,** if there is one. The maker appoints those among the sites whose names share the most leading `/` segments with its own, the largest first (`roster/zones.go`).
   An appointment rides down with the total, to that zone alone, and stands while its site is present. A lead carries further zones up to 160 sites, and sends only to hubs.
2. **Its zone's best nodes** by id. If the best site has one node, that and the next site's head are mates.
3. **The hubs.** So only carriers go there.

## What each change gains

| The quarter | First, with free CPU | In the busy epochs | Mean | Busiest |
| --- | --- | --- | --- | --- |
| Before | 2.3 s | 7.6 s; never | 50 KB | 3.5 MB |
| Hubs last, alone | 2.3 to 2.4 s | 5.5 s; never | 45 KB | 3.8 MB |
| With mates across sites, fewer check-ins, and sums | 1.0 to 1.1 s | 3.0 s; never | 43 KB | 3.7 MB |
| With no sums, the quieter heads, and the deputy's total | 1.2 to 1.4 s | 5.4 s; 5.6 s | 19 KB | 1.7 MB |
| With sums again, and the carriers' wider search | 0.9 to 1.0 s | 2.8 s; 3.3 s | 16 KB | 1.0 MB |
| With [the cuts for busy hosts](zone-sums.md#on-busy-hosts), and lines from the giver | 0.9 to 1.0 s | 1.7 s; never | 42 KB | 2.0 MB |

Each row is one run. So the epoch with the paused root can still end short, as it did in the last, with 94% of the nodes connected. That run is not traced.

| 1,000 in 400; 8 epochs of seeds 52021 to 52023 | First | Median | Mean | Busiest |
| --- | --- | --- | --- | --- |
| The old tree, with confirmations | 1.09, 1.76, 2.38 s | 0.67 to 0.73 s | 14.5 to 15.2 KB | 0.31 to 0.36 MB |
| Hubs last, mates, fewer check-ins; the first seed | 0.96 s | 0.68 s | 14.2 KB | 0.27 MB |
| And the quieter heads | 0.80, 1.13, 1.26 s | 0.64 to 0.71 s | 12.0 to 12.4 KB | 0.23 to 0.27 MB |
| And leads (`--areas`) | 1.37, 0.90, 1.04 s | 0.54 to 0.70 s | 11.4 to 12.8 KB | 0.27 to 0.61 MB |

- **Leads** take a usual epoch from about 0.78 s to 0.59. They cost an epoch whenever the root moves to another area. On the first seed the root's site is cut off, so it moves twice.
- **Fewer check-ins.** One of a carrier's children always doubts it, and tests the other carrier. That one took each test for a sign that the root had failed.
- **Quieter heads.** A head polled both carriers 350 ms after its offer, before a total could have come. It also took a message's spare copy for a missed try, and probed three more nodes.
  With these went a third change: a new carrier learns at once that it is one. The epoch in which the lot is drawn anew took 2.6 s before all this, and 0.83 s after.
- **The deputy's total.** The carriers gave a paused root up, and its strained deputy did not. The root came back with few zones, and the deputy kept all of them for a total that never came.
  Now the deputy makes it after 1.5 s and two polls. In its test the whole answer takes 1.8 s, against 6.5.
- **The wider search.** When the root's site was cut off, a strained carrier tried its contacts there two at a time. It now probes two more for each that has failed.
  With 188 nodes at 400 µs the rest were whole after 4.6 to 6.3 s before zones, and after 2.7 to 3.5 s now. With leads they ended short in two runs of three without it, and take 4.4 to 7.9 s with it.

## What failed, and wrong guesses

- **[Gateways in the root's own site](zones-gateways.patch)** need no names and no appointments, and by distance are as good as leads. They were on main for half an hour.
  With 120,000 nodes in 4,000 sites the first total came at 0.6 s while CPU was free. In the first busy epoch it came at 4.5 s, and the answer ended on 77,716. That site had about 15 cores for 8,000 heads.
  On two seeds each, the median epoch was as below. So they pay only where the site is so large that no run could confirm it at 4,000 sites.

  | Nodes in 200 sites | Sites for each node of the root's | Gateways | By id |
  | --- | --- | --- | --- |
  | 1,500 | 2.4 | 0.90 s | 0.70 s |
  | 3,000 | 1.2 | 0.95 s | 0.84 s |
  | 6,000 | 0.6 | 0.84 s | 1.14 s |

- **That hubs last would be most of the gain.** One earlier run had gone from never to 7.7 s with it. Here it changed little, and the collapse had another cause.
- **The deputy's total, twice.** At a cold start the fleet's size is 0, so any deputy had nearly all of it. And on busy hosts root and deputy stop waiting at the same moment, and made rival totals.
- **That a site can get a missing line from its neighbours.** A carrier passed a total on before the root's copy brought the lines, so a whole zone lacked them. After a cold start the quarter then expected 7,525 nodes. A node now asks the total's giver too, and 20 lack a line where 103 did.
  I first blamed mates across sites. Without them as many nodes lacked a line: 12 to 157 on four seeds, against 15 to 192, and 3 to 98 before zones.

## Why zones are not by name

`lab/study/sites` models distance alone. The wait is the longest way up and down.

| Grouping and carriers | 400 sites | 4,000 | 10,000 |
| --- | --- | --- | --- |
| By id, no names | 0.52 s | 0.56 s | 0.56 s |
| By id, carried by the zone's own site nearest to the root | 0.51 s | 0.53 s | 0.39 s |
| **By id, carried by any site near the root** | 0.29 s | 0.30 s | 0.30 s |
| By name | 0.29 s | 0.30 s | 0.30 s |

The first plan was that a zone follows from the name's prefix, and takes the region's place in rolls, totals and floors. That would delete hubs, abridged totals and wide floors. They stay, for these reasons:

| Option | Why not |
| --- | --- |
| Zones by name | Peers are known by id, which has no name in it. Windows turn final by each site's neighbours *by id* (`roster/vacant.go`), and those would be in other zones. It gains nothing over leads. |
| One roll for a zone | A key does not show its site. `Roster.sight` takes every key of a roll for a member, and `isWhole` needs the site's row. |
| Keep the heavier of two zone totals | A site that reaches the fleet, and not its zone's carrier, is left out. That breaks promise 3. |
| Totals with only zones' rows | `missing_regions` and `forget` need names. Stored answers are abridged, so their reader stays anyway. |
| No hubs | Ids show neither size nor life. Roots and holders need a few named sites, which are hubs again. |
| Always 64 zones, each with its sites' floors | Of 65 sites, a third are alone in their zone. Such a site would die with the only copy of its name. |

**To delete wide floors later:** give every node the floors of its zone's sites, and one for each zone. A site then reports only if its count differs from its floor, and the maker adds the differences to the zone's.
That replaces `roster/rest.go` and most of `line.go`, and frees the root of reports. But a zone with nameless places, a zone that splits, and the one fleet floor that ac96335f saved each need what `rest.go` does.

## The targets

The floor is an estimate, from distance, loss, and the root's intake at 100 Mbit/s.

| Fleet | Floor | First (target) | Mean (10 KB) | Busiest (target) |
| --- | --- | --- | --- | --- |
| 1,000 real agents in 400 sites; 8 epochs of seed 52021 | 0.6 s | **1.04 s** (1) | **11.5 KB** | 0.26 MB (0.3) |
| 50,000 in 4,000, named; 2 epochs of seed 6402, with no cut | 0.65 s | 0.96 s (1) | 8.6 KB | 0.79 MB (1) |
| The same, unnamed | 0.9 s | **2.32 s** (1.2) | **11.4 KB** | **1.2 MB** (1) |
| 30,000 in 10,000; 2 epochs of seed 2, before the last changes | 0.9 s | **3.16 s** (1.2) | **25 KB** | **10 MB** (1) |
| The same on seed 4, with nearly all of them | | **2.6 and 3.1 s** | | **1.9 MB** |
| That, named | 0.65 s | **1.3 and 9.3 s** | | **7.9 MB** |

The first four rows were whole in every epoch. The last run also expected 30,098 nodes, and came before the mend for missing lines. With that its first counted epoch expected no node twice, and the later ones were not run again. Its slow epoch is not traced.

**400,000 in 4,000** was not run. 200,000 nodes in 40 regions take 700 s of 32 cores and 100 GB, and 4,000 sites take longer for each node.

**Unnamed, in 4,000 sites,** the first total came at 0.7 s and the second at 1.1 to 1.2 s. A few prompt nodes needed the third, at 1.8 to 1.9 s, and a total takes 0.4 s to come down through carriers abroad. I did not trace why they were so late.

**30,000 in 10,000.** Both measured epochs have a cut, which takes about three zones' carriers. The root's core takes 0.8 s over the first offers, since its deputy and 76 other nodes share it.
Sending the total then makes its timers 80 ms late. From there on it is strained: a peer is silent only after ten times that, and revisions are as far apart as the first total took. So the zones that failed over wait for the third version.
Those rules are what keeps overloaded fleets from collapsing, and I did not loosen them. The side that was cut off, of 1,400 nodes, never had its whole answer.

**The mean at 400 sites** is 8.5 to 12 KB in epochs with no cut and no new lot, and 13 to 20 in the others. A cut brings every node's greetings and searches, as it does in 40 regions, where the mean is 9.5 to 10.7 KB.
The rest is the second head of each small site, which sends its own offers and gets its own totals. With one head, some site's part would die with it in every epoch of a large fleet, and wait for a poll.

## What is left

- The model's gain from leads needs every zone to have one. A fleet with too few sites near its root has none.
- When 25 lone sites of 80 stop together, a few stay expected one or two epochs too long. That was so before zones.
- Stripes have no leads.
