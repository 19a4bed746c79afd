# A `forget` during a restart

**Found by** a tester, on real agents.

**How it showed.** Two nodes of nine had crashed, and a third was being restarted when `forget --keep 7` was run. Answers ended on 7 of 8, or on 7 of 7 with one `departed`.

**Cause.** A fall drops the pending stops, and takes those nodes for departed. So the start had no stop to cancel, and the node was taken for a newcomer beside a silent one.

**Fix.** `forget` is refused while `--keep` has room for a node whose stop is pending. It is still taken if the region is absent or the answer is a minority's, since the stops may then never fall due.

**Test.** `TestAForgetDuringARestartIsNeitherUndoneNorADeparture`.

**Cost.** The operator waits until the restart is counted, or six epochs at most. A long deploy in that region may keep refusing it.
