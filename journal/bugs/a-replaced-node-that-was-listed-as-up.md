# A returned region listed replaced nodes as up

**Found by** the check that opened this round, on real agents.

**How it showed.** Both nodes of a region crashed for 100 s, while three others were replaced under new names. Back on their disks, they listed the old names as `up` in 32 of 48 lists, and none of the new.

**The cause.** A copy of a region's names is believed if it has as many as the total counts. Those from the disk had the right numbers.

**The fix** was not aimed at this. The case holds at be0be60f. The likely cause is eb15243b, which has a copy that may be behind compare its names sooner, but we did not bisect it.
A matching count still passes for proof, so a copy that cannot be refreshed could bring this back. We could not make it do so at 10% loss, in 120 simulated fleets.

**Test.** `faults.TestARegionThatReturnsListsNoReplacedNodeAsUp`. One of its 24 fleets fails on e10c37fd.
