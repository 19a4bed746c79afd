# A seed that could not knock

**Found by** an independent test of the fix for a shortage of descriptors. e10c37fd has it too.

**How it shows.** A seed had no descriptors for 50 s. Nodes that were behind no NAT became its guests. It was then killed, and two minutes later each still counted only itself, in 4 fleets of 5.

**Cause,** by inference. A knock needs a new socket, so the seed sent welcomes without knocks. A guest asks only its one witness again.

**Fix.** A knock that finds no socket takes its welcome with it, since silence says nothing. So nobody joins through such a seed until it has descriptors again.
A socket that is kept open for knocks was rejected, as it would be one more port that an agent listens on.

**Test.** `agent.TestNoWelcomeGoesWithoutAKnockThatFoundNoDescriptor`.
