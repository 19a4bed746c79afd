# A window whose stripes counted other nodes

**The sign.** On a saturated machine at 3e6ebd0d, `TestShortAudit/short-overload` failed once. A labelled answer had the count that the judge wanted, 208, but `pool_ms` added up to 5,512.9 for 5,472.7.

**What it was.** The record was not kept, so the log had to do. Ten nodes write two values of `pool_ms` in an epoch, so 208 could only be the window of 13 epochs, four of them overloaded. Its asker was no reader.
The judge took whom the asker's stripes counted from the readers that had the same headline. That follows from promise 3, which holds only for connected nodes. In an overload two nodes can end on one headline and on different stripes.

Our first guess, that the judge inferred a set from its size, was wrong. The equal count was chance: one node for another.

**To repeat it,** we ran 8 fleets of 9 real agents through six overloads each, on idle CPU. Every node read a labelled window in every epoch, and then each of that window's epochs. The same records were judged three ways:

| A stripe is taken to count | Fleets with "wrong" figures |
| --- | --- |
| What the readers' did, as before | 1 of 8 |
| What the asker says for that epoch | 0 |
| The headline's nodes, unless the window states `labelled_counted`, as the manual says | 5 |

So there were two faults, and no figure was wrong for the nodes that it counted.

- **The judge** used another node's word. It now uses the asker's: after a window that states `labelled_counted`, the driver reads each of its epochs from the same process. A reader speaks for the asker only in an epoch in which both were connected.
- **The product** stated `labelled_counted` for a window only if the stripes' lowest count differed from the headline's. One short epoch hid any other. It is now stated if any stripe that was read has another fingerprint than its epoch's answer.

The judge is stricter for it. A window that states nothing is held to its headlines' nodes, even where no reader saw the epoch. One that states it must equal its own epochs added up, even where no roll tells whom they count.

With both mends, 8 more fleets had no wrong figure. They showed one more false alarm: of two epochs in which no node wrote, the judge took the first for the one that a window had. It now goes by the window's count.

**Rejected:** searching for some set of nodes that explains the sums. Three overloaded epochs of ten nodes have 2^30 sets, so nearly any counter would pass.

Tests: `past.TestAWindowSaysThatAnEpochsStripesCountedOtherNodes`, `render.TestAWindowSaysThatAStripeCountedOtherNodesThoughNoFewer`, `judge.TestOnlyAWindowsOwnNodeSaysWhomItsStripesCountedInAnOverload` and `judge.TestAWindowMustBeTheSumOfTheEpochsThatItsNodeGave`.
