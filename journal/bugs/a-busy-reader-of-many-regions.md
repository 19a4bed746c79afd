# A busy reader of many regions

**Found by** an outside check of 70 regions on saturated cores. Plain windows were whole, but those by region came `unsettled`.

**Cause.** Such a read asks for 16 slices of each of about 40 groups, which took 560 to 780 datagrams. A node whose timers are late could send 50 for reads, and then ten a second. After 8 s most requests had yet to leave.

**Options,** in `TestABusyNodeReadsAMinuteOfSeventyRegions`:

| Design | Reads |
| --- | --- |
| As it was | `unsettled` |
| Retries to one peer put off together, to share datagrams | 3 of 3 `unsettled` |
| The surcharge given back to an acknowledged transfer | 3 of 3 `unsettled`: next to nothing came back, probably since the reply ends the transfer first |
| No surcharge on reads | 3 of 3 whole, in 4 to 7.2 s |
| A bucket for reads in trouble, which each acknowledged request refills | 9 of 9 whole, in 3.7 to 5.1 s |

We took the last. A node that nobody answers still sends only ten a second, which is what the surcharge was for.
