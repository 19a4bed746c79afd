# Three gaps that gave no sign

**Found by** a tester, on real agents.

**A stream skipped epochs.** After a pause of 29 s it had no event for one epoch, and `not converged` for another that the history had. The node tells its watchers only of epochs in flight.
The stream now notices epochs that ended unheard, and those that the node sat out, and reads each as any reader would, for 3 s in all. What has not come by then is `not converged` and not final.
Sending the answers whenever they came was rejected: programs take a stream's last event for the present. The test is `TestAStreamHasAnEventForEveryEpochOfAPause`.

**Package `client` dropped a history's `lacks`**, so an agent that had fetched nothing gave no answers and no error. `History` now returns a `*LacksError` beside what there is.
A caller that can do with a part must check for it. The test is `TestTheClientSaysWhatAHistoryLacks`.

**A write of over 4 MiB got 413 and flagged nothing**, unlike one with a bad value. It is not read, so it now makes all of the node's metrics incomplete in that epoch, as in OTLP. The test is `TestAWriteThatIsTooLargeIsFlagged`.
