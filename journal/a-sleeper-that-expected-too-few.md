# A node that was away expected one too few

**Found by** a tester, on real agents. It is open.

**How it showed.** A node left and was replaced, another left and returned, and a third crashed and restarted. Three nodes that were paused through that epoch ended on `converged` 32 of 35, and the rest on `partial` 32 of 36.
That was so in 6 of 6 fleets. With 78fb152 every node was too low.

**Likely cause.** The total itself has the low count. Nodes that stayed up overrule it from their own ledger once they have mustered it, and one that has just woken, restarted or fetched the epoch does not. That is not traced.

**Left to try.** Have the total's maker keep the places before it makes the total.

**Test.** `TestNodesThatWakeAfterChurnExpectAsManyAsTheRest` is expected to fail.
