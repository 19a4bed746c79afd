# A clone that woke to a stepped clock panicked

**Found by** reading, while [the node was split](../splitting-the-node.md).

**How it showed.** A process that knew of another with its name panicked with "index out of range" if it woke from a pause and found its clock stepped. A virtual machine that is resumed can have both.

**Cause.** A step forgets all epochs in flight, and the calendar makes new ones later in the same call. In between, the node noticed the pause, asked its clones afresh, and looked up the open epoch by its index in the empty list.
By the code, a verdict against the clock left the same gap before the next call to a clone.

**Fix.** The code for clones sees epochs only through `clone.Calendar`, for which one that is not in flight has no readings and does not count.

**Test.** `TestANodeWithACloneOutlivesAPauseAndAStepTogether`, which panics at 25870f5.

**Cost.** None.
