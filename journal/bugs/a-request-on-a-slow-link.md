# A request for figures on a slow link

**Found by** `TestSeriesAreWholeAtThePromisedDelay`, once another fix had changed which datagrams are lost.

**How it showed.** With every link 600 ms slower, 10% loss and three latecomers, a reader did not have the last layer by the deadline.

**The cause.** A slow link looks like a queue, so short messages on it got no second copy. Each lost request then cost over 2 s. Figures already got parity there. The first guess was a late recount, but the run had none.

**The fix.** A request for figures is sent twice wherever figures get parity.

**Test.** The same one. In 48 such epochs of 16 other fleets, the last watcher had its last figures after at most 15.6 s before, and 12.8 s after.

**Cost.** One more small datagram for each request on a slow, lossy link.
