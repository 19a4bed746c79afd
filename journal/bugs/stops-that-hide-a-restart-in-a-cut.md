# Stops that hide a restart in a cut

**Found by** the check that opened this round. The first fault is mended for writes that get a receipt. It is **open** for StatsD. The second has [its own entry](newcomers-that-hid-a-cut.md).

**How they show.**

- A site stops cleanly, and boots before its uplink. The others' minutes were `final` with 30 of 48 confirmed writes.
- Four of nine nodes restart into a cut, and four new ones start. The answer is `converged`, 9 of 9, with no `departed`, while 13 run.

**Cause.** The fleet takes a clean stop for a promise not to write, and the node did not keep that promise. The majority gets the very same datagrams as when a site is retired, or when a deploy gives nodes new names.

**Fix.** Only the node knows which history it is in, so it keeps the promise. Its saved state says that it stopped [while a peer stayed](one-reply-signs-on-and-off.md). It then confirms no write until it has a reply from a node that windows wait for.
That node either reaches the rest, or is cut off too and keeps their windows open. One bit of each datagram's header says which nodes those are. A total with 90% of the expected nodes does as well, since a whole fleet may have stopped.

| Other option | Why not |
| --- | --- |
| The others await a stopped region | Every site that is retired by SIGTERM would keep all windows open until it is forgotten. It does nothing for a part of a region. |
| Wait for a majority | A site with five of eight nodes is one. A deploy inside a cut would be refused for nothing, and a healthy restart would wait for a total. |
| Date the writes to the heal | Both minutes would be wrong. |
| Refuse StatsD too | It would be lost, where now it is late. |
| Await a stopped node that has ever taken StatsD | Every scale-in of such a fleet would keep windows open. |

These were argued, and not built.

**Cost.** No bytes and no datagrams. A site that boots before its uplink has no figures but StatsD's until the heal. A fleet that stopped node by node refuses writes if the last of them and over a tenth of all stay away, until they are forgotten.

**What is left.** StatsD has no sender to refuse, so its minutes grow after the heal. To be `final` only without that, the majority would have to tell these apart from the same datagrams:

1. The site is retired by SIGTERM. Its windows must turn final.
2. The site boots before its uplink, and takes StatsD. They must not.

The sign that there is, `departed`, was missing from every window with `end` or `step`, which are those that people bill from. They now have it from their last epoch's answer. Rows do not have it, so it ends with those answers, after an hour.

A node on an empty disk does not know that it stopped.
One that hears a running peer, and is cut off before word of its start has spread, is [a limit](../../docs/limits.md#what-no-design-can-tell).

**Tests.** `TestASiteThatBootsBeforeItsUplinkLeavesNoFinalMinuteShort` fails without the fix. `TestAFleetThatStoppedInTurnTakesWritesAgain` and `TestASiteThatRestartsInsideACutTakesWrites` bound the refusal.
`TestAMinuteSaysThatASiteHadDeparted` shows the sign. `TestInputWithNoReceiptIsAwaitedFromASiteThatBootsBeforeItsUplink` is expected to fail.
