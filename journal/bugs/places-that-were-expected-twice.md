# Places that were expected twice

With 30,000 simulated nodes in 10,000 sites and an overloaded root, answers expected 30,033.

In a fleet of many sites, `expected` is the counts of the sites that the maker can name, plus the rest of the fleet's floor. A site whose floor the maker lacks can be in both.

## Finding it

Random cuts of 200 nodes showed nothing, nor did jitter, lost long datagrams, or 900 nodes on starved cores. This did, in 2.5 GB and two minutes on four cores:

```sh
peerstat-lab bench --day real --nodes 4500 --sites 2000 --epochs 2 --seed 2 --cost 750us --batch
```

A log of each site whose count differed from its share of the floor showed sites with a part, and no floor or report. So did the same log at 30,000 nodes.

| Cause | Mend |
| --- | --- |
| A floor went only with its site's first report to a peer, and a short later offer can overtake that. | The floor goes with each of the site's parts. |
| A node that revised another's small total worked the rest out from its own floors, and kept the counts of sites that only the first maker knew. | A revision only moves places out of the rest. |

Each has a test in `roster/rider_test.go`. This is what the checker first reported for 4,500 nodes on seed 2, one run each:

| Build | `--cost 600us` | `--cost 750us` |
| --- | --- | --- |
| Before | 4,505 | 4,563 and 4,504; it ends on 4,502 |
| The first mend | 4,525, on a side of 7 | 4,562, on a side of 45 |
| Both, and a rest that ages in turns | Right | **4,502 to the end, and 4,354 in 20 answers** |

At 600 µs both epochs were whole before, and one of two with each later build, where two or three nodes ended on another version. One seed cannot tell whether the added floors caused that.

## The common cause

Those mends assumed that the floors in a census are all of one moment. Under overload they are not: a total reaches some sites after they have reported for the next epoch, and others never. `roster/rest.go` now keeps two rules.

- The sum rises only by a site's latest floor, or by its nodes' presence.
- It falls only if the maker knows of all the places that it falls from.

| Case | Error | Mend |
| --- | --- | --- |
| A neighbour reports an old floor of an absent site, which the fleet's floor has already. | High | Such a site adds nothing. |
| A node revises another's total by its own floors. | Low | It only moves places from the rest to the sites that it names. |
| A maker has missed the fleet's last floor. It calls the difference a fall, so every node follows it. | Low | The difference stays in the rest. |
| A new site is added by a revision after the next close, and so reports no floor twice. | High, until it ages out | The maker goes by the last total's lines. |
| A late revision goes by the next epoch's floors. | High, and then a false fall | It goes by its own epoch's. |

Each has a test in `roster/rest_test.go`. The command above now expects 4,500 in every answer.

The last two were found by `TestRandomSidesOfManySitesExpectTheFleet`. The earlier random cuts had shown nothing. These go one way, heal in the middle of epochs, and have sites join meanwhile.

## What is left

A new site that has never had its line cannot tell whether a majority has counted it. The last maker and the site's six neighbours can, so this matters only if the root changes and none of those neighbours has had the line either.
The maker then takes it for new, and may expect it twice while some places have no name.

It used to guess the other way if the last census had named every site: whoever is counted now was running then, so the floor had it. But a node that finds the fleet late is counted at once, and was in no census.
With three such nodes in the epoch in which ten unnamed ones went, the census expected 510 of 513. The same went for the newcomers of a site with a stale floor. `roster.TestNodesThatNoFloorHasHideNoAbsentSite` shows both, and the guess is gone. The command above still expects 4,500 in every answer.
The guess stays for nodes that stop or leave in that epoch, whose summaries come through a peer that lacks their floor. Without that, `fuzz --mode sites --seed 770021` expected 245 of 244 in one version of a total.

To be exact there, every node that may become the root would need the list of sites. Dropping the rest whenever no named site is absent was considered. It would end the high error, but forget a newcomer that crashed before its neighbours heard of it.
