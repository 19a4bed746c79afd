# The list of missing nodes after a mass stop

**Found by** the review of 78fb152.

**How it showed.** After 54 of 60 nodes had stopped cleanly, `/v1/missing` named as few as 24 of them, and said `truncated`. Separately, once three crashed nodes had been forgotten and two more went,
it listed the three and one of the two, as if that were all.

**The causes.**

- Watchers pinged every node that they did not know to be counted, and insisted, through relays, even on those that had said goodbye. That used up their allowance, so their own replies came too late.
- When many stop at once, some goodbyes reach only watchers that are stopping too. Those who stay have the name as `silent`, and only `stopped` nodes were taken for the departed.
- Watchers are not told of `forget`, and cannot be: it gives a number, not names.

**The fix.**

- A node that has said goodbye is pinged only if a total shows a start in its region since, or the watcher lacks one of those totals.
- If a region is whole, and its stopped and silent nodes together are no more than have departed, the silent ones are among the departed.
- If a region has more silent nodes than it lacks, those that have been silent since before it last came to expect fewer, for another reason than a leave or a stop, are dropped, the longest silent first.

The first form of the last rule also took any fall, or a whole region, for a sign of forgotten nodes. A tester showed on real agents that it hid a crashed node whenever another was replaced: `TestACrashedNodeIsListedWhileAnotherIsReplaced`.

Over 36 more fleets the test still failed in several, with up to 10 names lacking: every neighbour that a node tried was stopping too. A node now also gives its names to the peers
that have taken its readings, and so are known to stay. None of 48 fleets failed then.

Keeping one quick ping and dropping only the insistence was tried first. Lists were still as short as 38, and a lost ping could have named a node that was back.

**Tests.** `TestDepartedNodesAreNamedWhenNineInTenStop` and `TestForgottenNodesAreNotListedAsMissing`.

**What remains.** A name is lost if all who hold it stop before passing it on. The list then says `truncated`.
