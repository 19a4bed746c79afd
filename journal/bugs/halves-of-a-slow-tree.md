# Halves of a slow tree

**Found by** a tester, on real agents.

**How it showed.** Three seconds before a close, all links of 21 nodes broke but those of a tree, and those turned 250 ms slower. In 12 of 30 epochs every node ended on 10 or 11 of 21. The simulator ends short in 12 of 200 such fleets, mostly in the same way.

**Cause.** The two nodes that join the halves search each other at about 1 s. The links have just turned slow, so both are strained, and neither keeps the other's search. Neither has a total to reply with.
Each then finds parents in its own half, has used up its quick passes, and goes through its 20 links slowly. In the fleet that we traced furthest they met again at 8 s, after the last call.

**Tried, and not kept.** Giving a peer whose search has come the next turn in the backstop's pass left 9 of 200 short, against 12. That is within chance.
Keeping searches under strain, or searching for longer, would add load on starved hosts, and we did not try it.

**It looked mended, and was not.** At fe13705f none of the test's 300 seeds ended short. At 48d2d1c3, six runs of seeds from 0, 1,000 and so on to 5,000 had 88 short fleets in 3,356, or 2.6%. The first was seed 306.
At that rate 300 whole fleets in a row are very unlikely, but we found no other cause. Most short answers now lack one branch: they counted 14 nodes in 41 fleets, 18 in 36, and 10 or 11 in only 4. We did not trace those again.

**Test.** `TestBothHalvesOfASlowTreeAreCounted` is expected to fail. It begins at a seed that ends short, so it takes a second, and tries up to 300 if a change redraws them.
Seeds 0 to 299 are not kept as an ordinary test. They take 100 s, and pass only by luck.
