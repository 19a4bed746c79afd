# The ceiling on the busiest node

**Found by** the review of 78fb152.

Three fault tests, which hold the busiest node to 100 KB an epoch, passed by the luck of their seeds.
Any change to the protocol draws those fleets afresh, so any change could fail them.

At 48767d1, with `-seed` 1 to 8, the mass stall was over the ceiling 4 times (up to 130 KB), and the real day 3 times (up to 173 KB). The mute roots were over it in one fleet of ten (105 KB).

Nothing enforces the ceiling. [The attempts to get under it](../the-busiest-node-on-rolls.md) moved the load from one node to the next, and a hard cap left living nodes out of the answer.
A whole answer matters more than bytes, so we made no new attempt.

The ceiling, unchanged, is now in `TestTheBusiestNodeSendsLittle`, which is expected to fail. It plays the three days on up to 24 seeds, and so begins to pass only when the ceiling holds by construction.
The three tests keep their seeds and all their other assertions. `TestMuteRootsCostFewBytes` is now `TestMuteRootsCostLittleTime`.
