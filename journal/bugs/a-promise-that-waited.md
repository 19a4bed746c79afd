# A promise that waited through a pause hid a follower's loss

**Found by** a tester, on real agents. An agent was paused for 4 s and woke 2 to 4 ms before a close. The epoch had 301 of 500 lines and no flag. The next, which was whole, was flagged.

The follower's last write had waited in the socket, with a promise of about 0.45 s. The agent counts that from when it takes the write, so it lasted across the close. The waiting lines came after the close, and were dropped.

Now a promise that should end before its epoch's close is sent as 0 seconds. The write names its epoch, so it is overdue at that close whenever it is taken.
A new field with the time itself was rejected, since older agents would refuse the write.

A follower on a host whose clock is behind would then be overdue at every close. It learns of that when the agent names an epoch that its own clock has not reached, and sends plain seconds from then on. Such a follower keeps the gap of a few milliseconds.

**Tests.** `TestAWriteThatWasHeldUpRenewsNoPromiseAcrossTheClose` and `TestAFollowerWhoseClockIsBehindStillPromisesAcrossTheClose`.

**Cost.** A follower whose clock is over 0.2 s behind its agent's may flag its first few epochs.
