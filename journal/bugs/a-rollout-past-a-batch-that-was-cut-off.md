# A rollout went on past a batch that was cut off

**Found by** a tester, on real agents. Two of nine were restarted on their folders behind a new firewall rule, and `/readyz?for=rollout` gave 200.

**Cause.** It was enough to *expect* over half as many nodes as `--join` names, and saved state expects the whole fleet. [That was chosen](a-rollout-of-a-wrong-key.md) so that a pod which restarts in a partition is not kept from its feeders. But the Services publish pods that are not ready.

**Fix.** The node must be *counted* with over half of the nodes that it expects, and of its seeds. That also replaces the rule for another epoch length.

**Test.** `TestABatchThatIsCutOffStopsARollout`.

**Cost.** A rollout waits while half of the expected nodes are down, until they return or are forgotten.

**The same tester** found that the manual's steps for a new `--epoch` never got past the first node. They waited for its `/readyz`, and it is rightly not counted while it is alone with its setting. The steps now restart the seeds first, and wait only for their `/healthz`. `TestTheManualsStepsChangeTheEpoch` follows them.
