# Recounts by impatient readers

**Found by** the simulator's random schedules.

**How it showed.** On a chain of three slow links a stripe had all 15 nodes at 3.8 s, and ended on 13. Nothing had failed.
In another fleet a stripe's maker restarted just before three paused nodes woke, and those were never added.

**Cause.** A reader at the far end gave up on its fetch at 5.8 s, and marked the stripe lost. The recount had to cross the chain twice more, and lacked living nodes at the freeze. It won all the same.
In the second fleet nobody had failed to read, the maker's new process answered its children's probes, and the new root waited for bridges that led to the old one.

**Fix.** A reader no longer decides. Its doubt goes up the way by which the outline came, each node probes the next, and only one whose giver is silent, has ended or is another process gives the stripe up.
A head whose pending nodes have not been added for 2 to 3 s raises the same doubt.

**Cost.** One message and one probe for each node on that way. The flag `doubt` is new. An agent of 78fb152 ignores it, and still tests its own giver when a fetch through it fails.

**Tests.** `TestAReadersImpatienceStartsNoRecount` and `TestADoubtReachesAMakerThatHasRestarted`. Two tests that need a recount of a living maker's stripe now give it up directly.
