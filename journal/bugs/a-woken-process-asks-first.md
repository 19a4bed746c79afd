# A woken process asks first

**Found by** a tester, on real agents.

**How it showed.** An agent hung and was replaced under its name. When it woke, it took the input that had waited in its sockets, and its summary displaced the replacement's confirmed writes, in 8 of 9 runs.
With no input it did the same in 2 of 7, if it woke just after the close.

**Cause.** A woken process put itself into epochs before it could have heard of the other. [The earlier fix](a-hung-process-that-was-stopped.md) delayed only a stop, and only after a timer that was 5 s late, which a second tester showed to miss some hangs of up to 9 s.

**Fix.** A process whose timer, or its pulse of one second, is 250 ms late sends a check to its three nearest peers before it next takes an epoch. Their warning of a clone comes with the acknowledgement, and the clone is then asked what it has confirmed.
Until then the process is *undecided* about each epoch for which it has no readings: writes wait, a closed epoch's summary is held back, and a stop is put off. That one rule replaces the stop's own.
A new process waits a second for a namesake that it hears of, which covers pauses too short for the other to notice.

Writes wait and are not refused, since nearly every pause has no replacement, and StatsD lines cannot be sent again.
Only a call that replies to the question ends the wait, since any other may have lain in the socket since before the clone's first write.

**What failed.** At first it asked at every waking, on starved hosts too, and a waiting write ran the node every 2 ms. Together they broke "overload passes": twelve nodes on one core that was swamped for 10 s had half as many whole epochs.
It now asks only when a write, a close or a stop needs the answer. [A starved host](a-hang-on-a-starved-host.md) asks only after its longer pauses.

**Tests.** `TestInputThatWaitedForAHungProcessTakesNoEpochFromItsReplacement`, `TestAHungProcessThatWakesAtTheCloseLeavesThatEpochToItsReplacement`, `TestAShortHangLetsOnlyOneProcessConfirmWrites` and `TestAWriteThatWaitedForAPausedProcessCountsIfNobodyHasReplacedIt`.

**Cost.** Three small exchanges after a pause. The first write to an epoch then waits a round trip, or a second if a neighbour is down. A clone's call has two more bytes.

**Limit.** A process that wakes inside a cut gets the same silence whether or not it has been replaced, and confirms writes after a second, as any node that is cut off does.
