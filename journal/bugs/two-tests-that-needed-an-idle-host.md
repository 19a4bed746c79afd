# Two tests that needed an idle host

**Found by** runs of the whole suite at a load of over 60 on 32 cores. In both cases the test was at fault.

## A follower after a crash

`TestAFollowerFailsIfItsAgentEndedWithLinesInHand` gave the follower 30 s to exit after its agent had crashed and come back on an empty disk. On an idle host the agent is back before the follower's next write, and that takes a second.
If the follower sees the gap, it first asks the new agent what it has, and that [waits 20 s to two minutes](../../docs/contributing/promises.md#on-another-disk). With a second between the crash and the restart, it took 21 s in both of two runs.
That case now has two minutes more. The other five keep their 30 s.

The test still gives the agent half a second to take the last line, since nothing outside the follower shows when it has.

## Batches of histograms

`TestBatchesOfExponentialHistogramsExhaustNothing` takes a whole core: 11.7 s of CPU for 12 s of traffic. With less, it failed in three ways that break no promise.

- A batch took longer than the client's 20 s, or than the agent gives a reply.
- The last readings came after the test's 20 s.
- By then the first had left its window of one minute.

With a third and a quarter of a core, the live answers or the settled view had every reading after 80 to 180 s, none twice, and the peak was 100 to 105 MB.

The test now repeats a batch as an exporter does, waits for up to eight minutes, and reads a window of an hour. It takes the settled view's count only if the live one says that it lacks epochs. It fails at once on a count that is too high, which it did not before.
The load and the ceiling of 128 MB are as they were.

A second reader found that a much slower agent would then pass on an idle host. So the test now limits the agent's CPU to the 32 s that it had on a core of its own.

Another ran it on a fifth of a core, and saw it fail by chance in two more ways. The agent took 31.5 s of CPU where it had taken 19.7, since it also serves the test's repeats and reads. We made the limit hold only with half a core, but a second reader found that a waiting agent would then pass. So the limit stands, and the test can fail on so little.
And a batch of deltas whose reply had been missed got the documented partial success when it was sent again. That reply is now taken after a missed one, and at no other time. The count must still be exact.
