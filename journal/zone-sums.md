# What does the root of thousands of sites get and send?

[Zones](zones.md) says who carries a zone. This entry is about what the carriers and the root say to each other.
All figures are simulated, on the real day with `--cost 100us --batch` unless stated. Most are single runs, and a run's `first` varies by tenths of a second with its seed.

## The problem

The root was metered by field, with 4,000 nodes in 2,000 sites (`--cost 30us`, seed 1). These are KB in one epoch that had six versions, without envelopes.

| In | | Out, to 145 peers | |
| --- | --: | --- | --: |
| Sites' figures, twice | 420 | Names of rolls | 410 |
| Roster's reports and floors | 135 | Rolls | 210 |
| Sites' names and rolls | 95 | The total and its revisions | 230 |
| 3,000 states | 100 | Roster's lines | 140 |

So there are two problems. What comes in is mostly figures, and grows with the headline and the sites' sizes. What goes out is mostly the word of who is in the total, which sums alone would not shorten.

## What is built

**Confirmations** (`rollcall/bundle.go`). The sender and the receivers of an offer keep its rolls. News names the offer by a hash, and lists the regions whose roll in the total differs.
The design tied this to sums. Apart from them it also serves fleets that make none. The root's deputy has the same children, so it reads the same confirmations, and now always carries half of the heads.

**Zone sums** (`rollcall/zone.go`). A carrier adds up a zone's parts, and keeps a roll for each site. The bag, the cover and `summary.Adder` take such a sum beside plain parts, by the same rule.
Sums are made only once the root would get over 256 KB of figures. Below that they save no time, and cost the breakdown its simplicity.

**Breakdowns** (`recall/zones.go`). The root's record refers to each sum's summands, which are a record of their own. The carrier mirrors and seeds that as a root does.

## What each gains by itself

| Fleet | Build | Root gets; sends, KB | Busiest | First for nine in ten |
| --- | --- | --- | --- | --- |
| 2,000 in 1,000, seed 1 | Before | 335; 418 to 537 | 0.90 MB | 0.74 s |
| | Confirmations | 337; 235 to 273 | 0.61 MB | 0.74 s |
| | And the deputy takes half | 337; 138 to 210 | 0.68 MB, in a cut | 0.73 s |
| 800 in 400 with `--distributions 6`, seeds 11 and 12 | Before | | 7.2 and 5.5 MB | 2.78 and 2.56 s |
| | All but sums | 2,900 to 8,000 in | 7.0 and 9.7 MB | 2.45 and 1.48 s |
| | With sums | 820 to 1,340 in | 2.0 and 2.1 MB | 1.03 and 1.20 s |
| 30,000 in 10,000, seed 4, two busy epochs | All but sums | 2,600 to 8,600 in | 7.6 MB | 5.8 and 7.8 s |
| | With sums | 2,500 to 2,800 in | 2.6 MB | 2.8 and 3.1 s |
| 1,200 in 400, seed 3, 8 epochs | No sums | | 0.58 MB | 0.73 s |
| | `--engine always-sums` | | 0.55 MB | 0.77 s |

A breakdown of 400 sites in 64 zones takes a reader 0.46 s at the median, against 0.14 s for one record. On the real day none of 51 reads failed, at 1 s, 6 s and a minute after the close.

**CPU.** The simulator charges by the datagram, so the root was profiled apart. At 2,000 sites it took 2.7 s an epoch on a shared core. A third of that listed every known roll for each message that came, and a sixth looked through all piles in each step.
Those passes are gone, and an offer's piles and reports are inserted together. `BenchmarkRootOfManyRegions` has the rest.

## On busy hosts

With 30,000 nodes in 10,000 sites the root sent 0.84 MB in a calm epoch, of which 0.55 were the roster's lines. In the busy epochs it got 7,000 to 9,700 plain parts beside the sums, and sent up to 0.96 MB of rolls to peers that asked. These three changes followed.

| Change | Fleet | Before | After |
| --- | --- | --- | --- |
| A revision has only the lines that the peer has not had. Each further report had made the root send its deputy all. | 2,000 in 1,000, `--cost 250us`, seeds 21 and 22: the root's lines in six epochs | 34 to 90 KB | 25 to 45 KB, and once 104 |
| A carrier offers a bridge its sum, and one that asks is confirmed again. The two were measured together. | 1,500 in 600, in four zones of 150, `--cost 200us`, seeds 31 to 33: the busiest | 1.46, 1.61, 1.36 MB | 1.19, 1.28, 1.24 MB |
| A node that has a majority's total and over 24 regions does not relay. In a cut, busy carriers looked slow to their heads, and flooded them. | 2,000 in 1,000, `--cost 250us`, seed 21: mean and busiest of the last epoch | 76 KB; 3.2 MB | 21 KB; 0.41 MB |

With all three, the same 30,000 took 2.6 and 3.1 s, both epochs were whole, and the busiest node sent 1.9 MB. The root sent 0.53 MB in the calm epoch, without envelopes, and still got 5,600 to 8,500 plain parts in the busy ones.
With `--areas` they took 1.3 and 9.3 s, and the busiest sent 7.9 MB. The root then had over 600 peers, and the fleet expected 30,098 nodes from its first answer on. **So 1 MB and 1.2 s are missed on busy hosts.**

The table's runs use `--engine always-sums`. With 150 sites to a zone the busiest node is a carrier, which sends each version to some 300 heads.

## What failed, and wrong guesses

- **The first sums cost 0.3 s** (700 in 400: 1.05 s against 0.70). The root can use only one of two sums that overlap, and every first total lacked somebody.
  I blamed loss, and had each carrier [ask its mate](zone-sums-ask-the-mate.patch) for the children that it lacked. That changed nothing.
  The causes were two. Each carrier's sum had its own site, which the other's lacked. And one site that had failed over to another zone's carrier made that zone's whole sum useless.
  So a sum has one zone's sites and never the carrier's own. Then no first total of 11 lacked a node that the root held. With zones of 150 sites one of 9 did, and none with the question to the mate, at the same `first`.
- **Spelling all rolls out to a deputy that asks** sent 400 KB in one epoch at 1,000 sites. It now gets the confirmations again, and only the rolls of what it has offered.
- **A fresh draw of regions for each zone's holders** was the design. But a breakdown needs every zone. A side of a cut with four of the eight hubs has 93% of the epochs' records, and would have had all 64 zones of 1%. So zones share the root's three regions, and differ only in the point.
- **One courier for all.** Carriers mirrored to the node that the lot names in their region. Where the root's region carries every zone, that is one node.

## What is left

- A breakdown needs up to 65 records, so crashes take it sooner. If a carrier's whole site fails in the second after its sum, that epoch has none.
- A carrier cannot tell whether the root took its sum or its twin's, so both are kept.
- Each version costs the root a census of all sites. With 10,000 that took 150 to 180 ms of CPU on a loaded machine, which the simulator does not charge.
- Stripes have no sums. Their roots still get every site's part.
- The root still gets about 60 bytes of each site twice, for its name, roll and report. Writing an offer against the last epoch's would remove most of that.
