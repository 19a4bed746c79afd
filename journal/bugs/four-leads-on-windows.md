# Four leads on windows

| Found by | How it showed | Cause | Fix | Test in `faults` or `settle` |
| --- | --- | --- | --- | --- |
| Reading the code | A node stopped after 28 minutes of a cut, and started after the heal. In 1 of 5 draws a minute was final without its writes. | A stop withdrew the hold that keeps later minutes open, and its rows then came out of order. | If no peer has the rows, the successor withdraws it. | `TestNoMinuteIsFinalWhileANodeThatStoppedInALongCutDelivers` |
| A random schedule | A minute that was 58 s old had 655 of 656 writes, and `owed` 0. It was not final. | A calm minute came from live answers alone for 60 s, and the write was dated. The schedule's clone, which we suspected, had no part in it. | If its answers show a dated write, it is compared with its rows. | `TestACalmMinuteHasItsDatedWritesBeforeItIsFinal` |
| A random schedule | A minute was still owed two minutes after a clone had stopped. | The keeper that took the clone's last row knew the sender only by its id, which was also the first keeper's. So it did not pass the row on. | It compares boots too. | `TestTheFirstKeeperGetsTheLastRowOfItsClone` |
| An independent test | With epochs of 150 s, final windows lacked dated writes for over two minutes. | A dated write leaves at the close of the epoch that confirms it. | None. A final window may grow by such a write, and one that is confirmed before its minute ends is waited for. | `TestDatedWritesSettleWithinAMinuteOfALongEpochsClose` |

**Cost.** A new minute with dated writes takes a read of the keepers. If a node's rows find a taker only during its stop in a long cut, later minutes stay open until it is back or forgotten.
