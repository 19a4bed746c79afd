# Halves of a slow tree

**Found by** a tester, on real agents.

**How it showed.** Three seconds before a close, all links of 21 nodes broke but those of a tree, and those turned 250 ms slower. In 12 of 30 epochs every node ended on 10 or 11 of 21. The simulator ends short in 12 of 200 such fleets, mostly in the same way.

**Cause.** The two nodes that join the halves search each other at about 1 s. The links have just turned slow, so both are strained, and neither keeps the other's search. Neither has a total to reply with.
Each then finds parents in its own half, has used up its quick passes, and goes through its 20 links slowly. In the fleet that we traced furthest they met again at 8 s, after the last call.

**Tried, and not kept.** Giving a peer whose search has come the next turn in the backstop's pass left 9 of 200 short, against 12. That is within chance.
Keeping searches under strain, or searching for longer, would add load on starved hosts, and we did not try it.

**Test.** `TestBothHalvesOfASlowTreeAreCounted` is expected to fail.
