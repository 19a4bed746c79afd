# A new agent gave up in the middle of a fetch

**How it showed.** Once lists had other sizes, `limit.TestAgentsThatAreMostlyNewAdmitNoSpentKey` had an agent admit a spent key. It had 4,787 of 20,000 accounts, and was waiting for the next page.

**The cause.** Only a page with news lengthened its wait of 20 s. Its last page had repeated what another peer had sent.

**The fix.** It ends the fetch under way before it decides by what it has. News from any peer lengthens the wait. That can add 10 s for each page to its replies of 503.

**Test.** The same one, unchanged.

**On other seeds.** Of 25 runs, one had an agent reply 503 for over 80 s: no peer was current, and each always had news. A whole fetch now ends a wait of over a minute (`limit.TestAWholeFetchEndsALongWaitThoughPeersAlwaysHaveNews`). In another (`-seed 4`, at 9 s) an agent heard only from peers that were waiting too, gave up after 20 s as the manual says, and admitted a spent key. Letting it follow more referrals did not help.
