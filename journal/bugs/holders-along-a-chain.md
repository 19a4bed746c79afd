# Holders along a chain

**Found by** a check on 49 real agents, in seven regions that each reached only those beside them, at 10% loss.

**How it showed.** Every answer was whole, with its labelled metrics. But some reads by region were refused, and some windows lacked epochs. In the simulator 41 of 104 reads of labelled metrics by region failed.

**Cause.** A stripe's layers can be copied hop by hop along its outline's path. Records of the past have no such path: a reader asks their holders directly, or through one relay.

**Not fixed, and not tried.** A read would have to be passed on over several links, and its reply back, which the protocol cannot do. The read fails or states what it lacks, so no figure is wrong.
[A later fix](records-along-a-chain.md) does that.

**Test.** `TestLabelledMetricsAreReadByRegionAlongAChain` in `lab/faults` is expected to fail.
