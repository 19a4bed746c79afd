# A total that expects too few

**Found by** the review of 78fb152.

## How it showed

A fleet of 42 had lost half its nodes. The root restarted, caught up only with another node that knew as little, and made a total that expected 22. Every node said `converged`, 20 of 22.
A root that had been deaf while nodes joined did the same.

## The cause

An answer took `expected` from its total, so the maker's ledger overruled every reader's.

A first cure hid a total that expected fewer nodes than the ledger and lacked a tenth of them. That left connected nodes with no answer at all, let a smaller shortfall through, and
did nothing for an answer that was shown before the node knew better.

## The fix

In each region, an answer expects the more of the total's count and the node's own. That is kept beside the total, and so holds for labelled metrics, windows, and history that a peer fetches.
The total's bytes do not change, since records are placed by them.

An open answer is judged again whenever the ledger changes, or an agent of another release is heard. After the next close the ledger may hold newcomers, so the next total's idle and starting nodes are taken off first.

Either ledger may be the stale one. A node that expects more than a total compares ledgers with a contact, at doubling gaps, and holds a first total back for up to a second.
One that expects fewer compares once, since it may make the next total.

`TestAnAnswerExpectsWhatTheNodeKnowsWhoeverMadeItsTotal`, `TestARootThatMissedNewNodesStillExpectsThem` and `TestAnOpenAnswerHeedsASignThatComesAfterIt` show it.

## The cost

Nodes that hold one total may differ in `expected`, and so in status, until their ledgers have met. A page of history has one more byte for each epoch.
