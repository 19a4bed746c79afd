# Damage to idle epochs took the intact writes after them

**Found by** an independent test of [the fix for rollbacks](a-rollback-after-a-crash.md), which had caused it. No release had it.

An agent was idle for five epochs, saved three writes and was killed. The checkpoints at the head of its log were then zeroed. The writes vanished, and their retries were called duplicates.

An entry's number is its place in its file, and a damaged stretch passes for one frame. So the entries got too low a number, and their row weighed less than the keepers' idle copy.
An entry that would follow several checkpoints now begins a file, whose name has its number. To do so after a single one was tried first, and only made more files.

The test is `own.TestWritesOutlastDamageToTheIdleEpochsBeforeThem`.
