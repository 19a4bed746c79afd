# A recorder's backlog outlasted its promise

**Found by** an independent test of the clients, on three real agents with epochs of 2 s.

One agent was down for 150 s. Two programs on its node recorded one counter, and one of them got each reply 0.1 s late. Its backlog took nine epochs to drain, and its new readings waited behind that. Epochs 1 to 5 had 60 of 460, flagged. Epochs 6 to 9 had the same, with coverage 1 and no flag.

**Cause.** The recorder sent flags and promises only to a batch's own epoch, and dropped them once that had closed. So the only flag came from its promise of before the outage, which the agent drops after six epochs.

**Fix.** After a batch that has missed its epoch, the recorder renews its promises, due at once. It does so once an epoch, and again if it has more metrics by then. The open epoch's own batches replace them.
A plain `incomplete` was not chosen, since it would flag the epoch in which the recorder catches up, which is whole.

**Measured.** In the same case every short epoch was flagged, and none after the drain. Without the delay, none was short or flagged after the start's.

**Cost.** One more request an epoch while the recorder is behind. That drain took ten epochs, in one run of each. A metric that first occurs later in the backlog was [promised only afterwards](a-metric-that-began-in-a-backlog.md).

**Test.** `recorder.TestABacklogIsPromisedInEachEpochOfItsDrain`.
