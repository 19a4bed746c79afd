# A reader missed an epoch after a scale-in

**Found by** `TestReadersOfSeriesRecoverFromADeployOnBusyHosts`, after the mends for lost rows.

**How it showed.** In [some runs](runs-that-did-not-repeat.md) of one fleet, a reader could not fetch the labelled metrics of the second epoch after half the nodes had stopped. No figure was wrong.

**Cause.** A log of datagrams showed two neighbours telling each other for 5 s that a layer was coming. The reader had fallen back on the outline's path, so its neighbour asked the root on its behalf. The root was swamped, and passed that request to another reader. It prefers one of the same region, even one that it has only passed on, and so chose the very reader that was waiting.

**Fix.** A request along the outline's path goes only to a reader that the node itself serves, and keeps its mode. So each hop leads to a node that has been promised the layer.

| Failed final reads, from the deploy on | Before | After |
| --- | --: | --: |
| One fleet | 109 | 14 |
| Another | 30 | 6 |

That is one draw of each. We saw no cost.

**Tests.** `series.TestASwampedRootDoesNotSendANodeToAReaderThatWaitsForIt`. The test that found it had been allowed one failed read, and again allows none.
