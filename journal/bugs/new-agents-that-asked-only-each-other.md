# New agents that asked only each other

**How it showed.** `limit.TestAgentsThatAreMostlyNewAdmitNoSpentKey` failed in 2 of 35 runs. An agent gave up after 20 s with 628 of 20,000 accounts, while eight others had them all.

**The cause.** It asked its few contacts, which were all new, and they referred it to the root, which was new too. The nodes with the ledger reported to that root, but nothing in a report said so.

**The fix.** A report says whether its sender has the current ledger, or names a node below it that has. So the root knows of such a source within a round, and referrals name it. Each word of a source renews the wait. Referrals were limited to 64 in all, and now to 64 an epoch.

**What failed first.** With sources alone, 2 of 59 runs failed, and traces showed three more causes.

- A new agent asks several peers before any replies, and each sent a page of 150 KB. That filled the links of the few that had the ledger. The first page is now always short, which took the median wait from about 27 s to 22 s.
- Only the first list renewed the wait. Now each does, for the first minute.
- A root that was fetching a peer's news called its list out of step, and then no node was current. It now stays current.

None of 43 runs then failed. A test with one old node among 45 and a small ledger passes without the fix, since that ledger spreads within a second.

**What is left.** A new agent that hears of neither a list nor a source in its first 3 s decides by what it has. Where all nodes spend keys all the time, few are in step at any moment, and the last new agent can wait for the minute after which any whole fetch will do: 61 s in 1 of the 43 runs.

**Test.** `limit.TestANewAgentWaitsForAsLongAsItHearsOfALedger`.
