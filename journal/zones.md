# How are thousands of sites added up in zones?

None of this is built. **M** marks a measurement, and **E** an estimate.

The root gets [every site's part](thousands-of-sites.md) twice, and tells each site who is in the total. With 100 nodes a site, 4,000 sites send it about 6 MB (E). With 2,500 sites on busy hosts no whole answer came, since every head that lost its parents probed the same hubs (M).

## The design

**A zone is the sites whose region ids begin with the same bits.** These are today's groups: `groupDepth`, capped at 6 bits. So 65 sites form 4 zones, 400 form 16, and 4,000 form 64.

**A zone's carriers add up its figures, but rolls stay by site.** A *zone sum* is one summary, with a page for each site: name, roll, and the row's `Leaving`, `Stopping` and `Clones`.

- A head makes one for a parent that is in a hub, or is outside the zone and not in its lead. It does so only in the headline, and never for a bridge, a slow link or latecomers that `areFew`.
- The bag keeps sums beside its piles, and each page joins its pile's `held`. A cover first takes the sums whose pages are all wanted, largest first, and then sites' parts. `askApart` gets the rest, and `dropUnreadable` checks sums too.
- A sum is never split or added to another, except into a total.
- News names a sum that the peer has offered, by a hash of its pages. Only sites whose roll in the total differs follow as pages. The others' rolls are whole, so the peer works out their names.

**Names choose who carries a zone, and not who is in it.** The maker has every site's name and size. For each zone it appoints a *lead*, whose two heads carry it:

1. Take the hub that the lot prefers in the next epoch.
2. Order the present sites that are no hubs by how many leading `/` segments they share with that hub's name, then by their size's power of two, then by id.
3. Each site that shares a segment leads one zone, any zone. A zone that is left takes its own first free site.

The lead's id rides down with a majority's total, to that zone alone, and holds for the next epoch. Only heads keep contacts there.
A head tries the lead, then its zone's better sites by id as today, and **the hubs only once those have failed**. That last rule alone took 2,500 sites from never to 7.7 s, and 400 from up to 2.41 s to 1.10 (M, before [the tail](the-tail.md) was cut).

A probe says when it takes its receiver for the lead. That node then climbs only to hubs, so stale appointments form no circle.

## Why each value is counted once

The rule is unchanged: two summaries are added only if their rolls share no node. `Adder` checks every page of a sum, and that the pages' counts add up to its head. A revision needs `Name.Admits` for every page.
No step uses the zone. So nodes may disagree about zones, leads, or whether the fleet is wide, and that costs only time.

## What things become

| Thing | Change |
| --- | --- |
| Ids, rolls, rows, saved state | None, so files of ac96335f need no migration. Sums and leads are not saved. |
| Totals, `missing_regions`, `unlisted_regions`, `forget` | None. The maker has each site's row from the pages. |
| Floors and the roster | None. Reports and lines ride as today. |
| Stripes | They keep today's tree, with at most 64 groups. |
| Breakdowns | One record for each sum, as below |
| Up to 64 regions | No sums and no leads. Offers and news gain an empty list. |
| Crossing 64 | Only a wide node makes sums, and every node takes them. So a total that is not abridged may hold some. |

**Breakdowns.** At 4,000 sites one is about 3 MB (E), which no one holder should send. In place of a sum, the root's record has a tagged reference with its fingerprint and count.
The carrier keeps the summands as a record of a new form, `Sites`, whose version is that fingerprint. It mirrors that to a neighbour at once, and seeds it as soon as a total has the sum.
`Fetch` replaces references by their records, so readers get today's pieces. `Unabridge` and `Revised` skip that.

Four traps:

- A sum's prefix must not be `ident.Fleet`, or `summary.add` prunes it as final and takes the root's addends for layers. Use its first site's, as `Adder` does. So it must never reach `recall.Sums`, which would take it for that site's.
- `Service.settle` drops any record that the final total `outdoes`. That would be every `Sites` record.
- `drawOf` goes by epoch and lane, so all zones would share three holders. Mix the version in.
- `mostForCourier` counts pieces. It must count bytes, since a listing is still long.

## Hard cases

| Case | Outcome |
| --- | --- |
| A site's zone has no other site left | It fails the lead and its zone, and sends its plain part to a hub. That costs up to two more timeouts in one epoch. The others stay expected as today. |
| A cut splits a zone | Each side sums what it has. Their pages are disjoint, so both are added after the heal. |
| Two carriers' sums overlap | The root takes the larger, and asks for the rest apart. That is a round trip more than today, when it chose site by site. |
| The carrier then dies | Heads still hold the parts, and offer them to new parents. |
| The root's area is cut off with all leads | Every zone falls back to the order by id, at once. This needs a test on busy hosts. |
| A lead's site is lost before it has seeded | **That epoch's breakdown fails,** and says so. Today only the root's site has that window. |

## Options

`lab/study/sites` models distance alone (M). The wait is the longest way up and down.

| Grouping and carriers | 400 sites | 4,000 | 10,000 |
| --- | --- | --- | --- |
| By id, no names | 0.52 s | 0.56 s | 0.56 s |
| By id, carried by the zone's own site nearest to the root | 0.51 s | 0.53 s | 0.39 s |
| **By id, carried by any site near the root** | 0.29 s | 0.30 s | 0.30 s |
| By name | 0.29 s | 0.30 s | 0.30 s |

The model lets a site lead several zones. With one each, 400 sites in 40 areas have too few leads, and gain little.

The first plan was that a zone follows from the name's prefix, and takes the region's place in rolls, totals and floors. That would delete hubs, abridged totals and wide floors. The code speaks against each part:

| Option | Why not |
| --- | --- |
| Zones by name | Peers are known by id, which has no name in it. Windows turn final by each site's neighbours *by id* (`roster/vacant.go`), and those would be in other zones. It gains nothing over leads. |
| One roll for a zone | A key does not show its site. `Roster.sight` takes every key of a roll for a member, and `isWhole` needs the site's row. |
| Keep the heavier of two zone totals | A site that reaches the fleet, and not its zone's carrier, is left out. That breaks promise 3. |
| Totals with only zones' rows | `missing_regions` and `forget` need names. Stored answers are abridged, so their reader stays anyway. |
| No hubs | Ids show neither size nor life. Roots and holders need a few named sites, which are hubs again. |
| Always 64 zones, each with its sites' floors | Of 65 sites, a third are alone in their zone. Such a site would die with the only copy of its name. |

So the root still reads about 55 bytes for each site, twice (E), whatever the headline's size. Its real CPU time for 10,000 piles has not been measured.

**To delete wide floors later:** give every node the floors of its zone's sites, and one for each zone. A site then reports only if its count differs from its floor, and the maker adds the differences to the zone's.
That replaces `roster/rest.go` and most of `line.go`, and frees the root of reports. But a zone with nameless places, a zone that splits, and the one fleet floor that ac96335f saved each need what `rest.go` does.
It costs up to 37 KB a node (E), and no target below needs it.

## Roofline (all E)

A node gets about 4 KB of totals an epoch. The floor is distance, loss, and the root's intake at 100 Mbit/s.

| Fleet | Floor | First (target) | Busiest sends (target) |
| --- | --- | --- | --- |
| 400,000 in 4,000, named | 0.65 s | 0.9 to 1.1 s (1) | 0.5 MB (1) |
| The same, unnamed | 0.9 s | 1.15 to 1.35 s (1.2) | 0.5 MB (1) |
| 30,000 in 10,000, busy | 0.9 s | 1.2 to 1.6 s (1.2) | 0.8 MB (1) |
| 1,000 in 400 | 0.6 s | 0.9 to 1.1 s (1) | 0.2 MB (0.3) |

Zones leave the mean about as it is: 17.5 KB at 400 sites (M), against 10. Both heads of a small site get each total from abroad and from each other. Ending that would also halve a carrier's load, so try it next.

## Steps

Tracks A to C start together. Each step passes by itself, and nothing makes a sum before step 7.

| Step | Track | Change | Files |
| --- | --- | --- | --- |
| 1 | A | Hubs last, and at most 64 groups | `rollcall/{abroad,ladder,tuning}.go` |
| 2 | A | Leads, and a lab option for names such as `fra/17` | Those, `tree.go`, new `roster/lead.go`, `roster/{rider,line,roster}.go`, `lab/scenario` |
| 3 | B | `Adder` takes a `roll.Book` | `summary/sum_shares.go` |
| 4 | B | Take, cover, pass on and add sums, and give references to the breakdown | `rollcall/{bag,message,offer,root,breakdown,hold}.go` |
| 5 | C | References first, as B needs their codec. Then `Sites` records. | `recall/*`, `engine/engine.go`, `node/{node,recall}.go` |
| 6 | D, after step 4's codec | Tell a sum by its name | `rollcall/{news,names,rolls}.go` |
| 7 | B, after 4 to 6 | Make sums. Delete `mostForDeputy` and its branch in `climbAbroad`, if the deputy then helps. | `rollcall/offer.go`, new `zone.go`, `messages.md`, `docs/design.md` |

Measure step 1 alone on 7,500 nodes in 2,500 sites. Small sites gain little from sums, so steps 1 and 2 may be most of their gain.

## Promises and tests

No test is loosened or deleted. `lab/faults/sites*_test.go` and the `ManySites` schedules must pass as they are.

| Promise | New test |
| --- | --- |
| B1 | `Adder` refuses a sum that overlaps in one page. `FuzzNoFaultCountsANodeTwice` gets a wide fleet. |
| B2 | Quantiles keep their bounds with one more level of pruning. |
| B3, D2 | Each hard case, and stale leads that name each other |
| D34, D36, D71 | A breakdown outlasts a carrier's crash and a rolling restart. One that lacks a zone fails. |
| D27 | A fleet crosses 64 both ways while sums are in flight. |
