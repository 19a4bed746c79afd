# A new agent gave up in the middle of a fetch

**How it showed.** Once lists had other sizes, `limit.TestAgentsThatAreMostlyNewAdmitNoSpentKey` had an agent admit a spent key. It had 4,787 of 20,000 accounts, and was waiting for the next page.

**The cause.** Only a page with news lengthened its wait of 20 s. Its last page had repeated what another peer had sent.

**The fix.** It ends the fetch under way before it decides by what it has. News from any peer lengthens the wait. That can add 10 s for each page to its replies of 503.

**Test.** The same one, unchanged.
