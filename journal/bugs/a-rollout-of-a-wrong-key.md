# A rollout of a wrong key replaced the whole fleet

**Found by** the check that opened this round, with 21 real agents that were run as the DaemonSet's are. All were replaced, and the history went with their folders. Another `--epoch` did the same.

**Cause.** Any total made a node ready, and two pods with the wrong key count each other. A node that heard another epoch length was ready on purpose.

**Fix.** `/readyz?for=rollout` needs a total that expects over half as many nodes as `--join` has addresses. The headless Service lists every pod.

Two other rules were thought through and dropped. Datagrams that no key opens are no sign, since the old pods do not call a new address. And a majority of *counted* nodes would keep a restarted pod from its own node's feeders throughout a partition.

**Tests.** `TestAgentsThatShareAMistakeStopARollout`, and `TestTheLifeOfADaemonSet`.

**Cost.** A change of the epoch no longer rolls out by itself. At a cold start, no pod is ready until over half have joined. Plain `/readyz` is as it was.

**A tester then found** two faults in the fix. One `--join` name with no address stalled a healthy rollout; now only a node that knows no peer waits for it. And another `--epoch` passed on a kept folder, whose state expects the old fleet; a node that hears another length must now be counted with a majority. `TestARetiredSeedStopsNoRollout` shows the first.
