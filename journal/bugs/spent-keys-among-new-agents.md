# Spent keys among new agents

**How it showed.** 21 agents started on empty disks beside three that had a ledger of 20,000 spent keys. On busy cores, in three rounds of four they admitted those keys, for up to 18 s.

**The cause.** A new agent stopped waiting after 3 s with no news, and most of its peers had none to give. A new root called its own ledger whole unless it was in the middle of a fetch.

**The fix.** A list shows that some node had the whole ledger. So an agent that has seen one waits up to 20 s for a peer with the current ledger, and longer while pages bring news. A root makes no list while it waits, for up to a minute. A wholly new fleet has no list, and decides after 3 s as before.

**What failed first.** That alone passed in a quiet fleet. With keys being spent, every comparison of ledgers takes all pages. The old agents stopped counting as current once the root had skipped a list, and new agents spent their time on each other's parts. Three runs of five had not all decided after 80 s, and another admitted a spent key. Now a round with no list leaves a node current, and a new agent in the middle of a fetch gives no pages.

**The cost.** On links of 4 Mbit/s with loss, the last of 21 new agents decides after 16 to 56 s, over 15 runs. Until then it replies 503. While a root waits, the last list of rates stays in force.

**What is left.** A new agent that sees no list in its first 3 s, or reaches no current ledger in 20 s, decides by what it has.

**Test.** `limit.TestAgentsThatAreMostlyNewAdmitNoSpentKey` failed in five runs of five without the fix. On links with no cap it did not show the fault.
