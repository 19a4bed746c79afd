# Two clones confirmed writes for one epoch

**Found by** the review of 78fb152.

**How it showed.** A second agent took a node's name while the first was paused or cut off, and confirmed a write of 1,000. The first came back in mid-epoch and confirmed a write of 1. The answer said 1, under `converged`.

**Cause.** When two processes of one name met, the younger always sat out the open epoch, whatever it had confirmed.

**Fix.** A clone's call says whether it has confirmed writes for the open epoch. The epoch stays with the one that has, and the other refuses writes until the next. So that neither confirms a write while the calls cross,
a process that is warned of an address for the first time confirms no first write of an epoch until that address has called, or for a tenth of an epoch.

If both have confirmed writes before either could know of the other, as inside a cut, the older is counted, and is marked `incomplete`.

**Not built.** Refusing writes for a moment after every pause would close the gap before the first warning. But it would turn away the backlog of every paused agent, clone or not.

**Tests.** `TestAnEpochStaysWithTheCloneThatConfirmedWritesForIt` and `TestAnEpochThatTwoClonesConfirmedWritesForIsIncomplete`.

**Cost.** Six bytes at the end of a call. 78fb152 ignores them, and against it the younger still yields. A running agent that changes its address may refuse writes once, for a tenth of an epoch.
