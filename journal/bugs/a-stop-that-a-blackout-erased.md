# Minutes were owed for a node that had stopped just before a blackout

**Found by** a random schedule, `fuzz --mode settling --thorough --seed 7300022`, which e10c37fd fails too. It is **open**, and was seen only in the simulator.

**How it shows.** A node stops or leaves, and within a minute all the others crash. Back on their own disks, they owe it every epoch for 20 minutes, and those minutes are not `final`. No write is missing. `forget` of its name ends the debt.
With 5 and with 33 nodes, a crash 15 to 45 s after a leave showed it, and one after 55 s did not. Nor did a clean stop of all.

**The likely cause.** Word of the stop is only in the roster, which is saved once a minute. The crash takes it from all nodes at once, so they take the node for one that crashed with them. No fix was tried.

**Test.** `faults.TestMinutesAreFinalAfterAStopAndThenABlackout` is expected to fail.
