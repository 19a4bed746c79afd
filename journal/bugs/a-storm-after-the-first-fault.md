# A large fleet's first fault set off a storm

**Found by** a run of 100,000 real agents of 0.2.0.

**How it showed.** After the first pauses, whole answers took 6 to over 10 s for a minute, and up to 1,140 nodes ended on another answer.

**Cause.** The root waited for a lull that returning nodes never left. All nodes then searched, and had greeted all their contacts too. The delay that they remembered stretched the next epoch's waits for dead children, so the root was late again.

**Fix.** Waits are bounded by how long most parts took, a late root's fleet leaves the search to 256 nodes, and contacts are greeted ahead of need. [The storm](../the-storm.md) has the traces, two further causes, and the options.

**Tests.** `lab/faults/storm_test.go`, and `rollcall.TestAChildIsNotTakenToHaveARollThatItPassedOnUnread`.

**Cost.** A fleet of over 1,024 pays for its greetings even if it never has a fault, which is about 10 KB a node, once. In a fleet of over 256, a side that has parents but no total begins most of its search at 4.3 s, and not at 2 s.
