# A recorder moved an epoch's last readings into the next minute

**Found by** a tester, on a real agent. 1,000 orders were recorded 150 ms before a minute's end. The final minute had none of them, with no flag.

**Cause.** An epoch's last batch left 250 ms before the close, and all later readings went to the next epoch.

**Fix.** What is recorded after that batch leaves 80, 25 and 6 ms before the close. Such a tail leaves the epoch's gauges and promise as they are. If it finds its epoch closed it counts in the next, as any write does that is on its way at a close.

| Other way | Why not |
| --- | --- |
| Date the last 250 ms, so that only windows get them | Every live answer would lack 2.5%, or a quarter with epochs of 1 s. |
| Do that only at a minute's end | One live answer a minute would still be short, and each recorder would make its agent sync its disk. |
| Send the last batch later | Gauges that miss the close are lost. |

Readings of the last 6 ms or so, and on a slow host up to 250 ms, still count in the next epoch. To end that takes a clock reading for each, and a write that is live in one epoch and settles in another.

**Tests.** `recorder.TestReadingsOfAnEpochsLastMomentsLeaveBeforeItsClose`, and `recorder.TestATailThatMissesItsCloseCountsInItsMinuteAndInALiveAnswer`.

**Cost.** Up to three more requests an epoch from a busy recorder, and none from an idle one.
