# A recorder's last set members reached no live answer

**Found by** a tester, on a real agent that was paused for 0.6 s across a minute's end. Of 50 members, the epoch and the next had none, and no flag. The minute had all.

**Cause.** [The fix for such tails](a-tail-that-waited-for-a-paused-agent.md) dates them and leaves live answers to `late`, which has no sets. Its test had only a counter. That test had also lost the case in which the sender's own clock is one epoch on, which any real pause gives.

**Fix.** Whatever of a dated tail `late` does not carry is flagged in the open epoch: its sets, and its flags. To write the members there too would put them in the wrong minute.

**Test.** `recorder.TestATailThatMissesItsCloseCountsInItsMinuteAndInALiveAnswer` has sets, and runs each case with the sender's clock before and after the close.

**Cost.** One more request for such a tail. The flag also reaches the open epoch's minute, which lacks nothing.
