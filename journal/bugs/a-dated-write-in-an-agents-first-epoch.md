# A dated write in an agent's first epoch gave no warning

**Found by** an independent test of the connectors, on three real agents with epochs of 10 s. One restarted, and confirmed a dated write 2 s later, which is when a backlog comes. `increase` lacked it for 64 to 66 s, with no warning.

**Cause.** The [warning](two-leads-on-connectors.md) rests on a bit in each node's summary. Only a counted node set it, but a node takes dated writes in the epoch that it sits out too.

**Fix.** A node sets the bit whether or not it is counted. No datagram changes unless a node takes a dated write in such an epoch.

**Measured.** After a restart the warning came 7 s after the write, with that epoch's answer, in both of two runs. For a node that had just joined it came after 12 s. It ended by itself once the minute had settled.

**What remains.** No node can know of a dated write before the answer of the epoch in which it was taken. So a query can lack one unwarned until then, which is up to an epoch and the wait for its answer. The manual now says so.

**Test.** `faults.TestADatedWriteInAnEpochThatItsNodeSitsOutIsKnownToTheFleet`.
