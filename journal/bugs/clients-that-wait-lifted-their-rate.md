# Clients that wait lifted their rate

**How it showed.** A tester's worker slept for `Retry-After` when denied. It lost its limit for good, and got 4.5 times it. Six such workers had a minute of 1.6 every five minutes.

**The cause.** The controller took demand to be the same whatever it denied. A client that waits shows little demand while it is held, so the share that passes rose to 1. Demand was remembered only from epochs with a denial, and there were no more.

**The fix.** The controller keeps both the demand with no denials and that with only denials, and a node spaces rare denials evenly. [The design](../clients-that-react-to-denials.md) has the figures.

**The cost.** A flood that returns within five minutes has a first minute of up to 1.8 times the limit, where one run before had 1.3. A decision takes 190 to 240 ns, from 160.

**Test.** `limit.TestARateHoldsHoweverClientsTakeADenial`. Without the fix its worst client has minutes of 4.6.
