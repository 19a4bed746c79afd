# A `forget` that cancelled a leave

**Found by** a tester, on real agents.

**How it showed.** One node of seven had crashed, and another had just left. `forget --keep 5` was refused with the advice to pass `--keep 6`, after which the fleet expected six nodes and had five.

**The cause.** The last answer still counted the node that had left, and `forget` took it for running.

**The fix.** Nodes that have left are not running. One that was stopping may be back already, so beside those the refusal gives no number, and says to try again in an epoch.

**Test.** `TestForgetDoesNotTakeNodesThatHaveJustGoneForRunning`.

**Cost.** None.
