# Replays after a restart or a step of the clock

**Found by** the review of 78fb152.

**How it showed.** A recorded datagram was handled a second time if it came within 5 s and the receiver had restarted, or if the receiver's clock had gone back to the time of its stamp.

**Cause.** The guard remembered a datagram by the monotonic clock and in one process, and accepted its stamp by the wall clock.

**Fix.** The guard has a *horizon*: the latest stamp that may have been accepted and is not remembered. It begins at the process's start, and rises as datagrams are forgotten. Nothing at or before it is taken.

A whole fleet whose clocks go back would then be deaf until they had caught up. So a node whose own clock is behind its horizon says hello to whoever it drops, and a welcome that agrees with its clock moves the horizon back. A welcome echoes the asker's boot and monotonic time, so it cannot be a replay.

**Cost.** A new process does not hear a peer whose clock is behind, for as long as it is behind. After a step back of over 5 s, a node hears nothing for one round trip. No format changes.

**Still open.** Two cases cannot be told from live traffic by their stamps.

- The sender's clock is ahead by more than the restart took. A horizon 0.75 s later would close that, but every new process would be deaf for so long, just when it has saved readings to place.
- The sender's clock has gone back too, by over 5 s.

An agent could also close the first by waiting 0.75 s before it opens its socket, which changes no datagram. That was not built, since every restart would be so much later for an epoch's answer.
To close the second, a node would have to remember every datagram of the time that may be lived again.

Otherwise both need a datagram to name the process that it is for, which is a new format. Messages carry state and may be handled twice, so neither can count a node twice.

**Tests.** `TestANewProcessTakesNothingThatTheLastOneDid`, `TestAClockThatGoesBackLetsNoReplayIn` and `TestClocksThatGoBackTogetherGoOnTalking` in `link`. Two more there are expected to fail.
