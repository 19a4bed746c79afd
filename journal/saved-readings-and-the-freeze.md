# Saved readings and the freeze

**Found by** the review of 78fb152.

**How it showed.** A whole fleet stopped, and was back 7.4 s after the close. Its final answer counted 2 of 20 nodes, though the manual said that saved readings count until their epoch is final.

**Cause.** The last call applied to the new processes, so each waited for a majority's total that none could make. Their stripes also began only once a total had shown them.

**Fix.** A process that started after the close has [no last call](stripes-and-the-last-call.md). In the last quarter of an epoch before the freeze, saved series begin a stripe at once.

**What is left.** No total is made after 12 s. A node cannot tell a fleet that has wholly restarted from one in which some nodes ran on, and there a later revision might not reach
every node by the deadline, so that connected nodes would end on different answers. Joining and adding up take about a second more.
In simulated fleets of 20 in three regions the headline was whole up to 11 s after the close, and stripes up to 10.5 s. At 11 s a stripe was whole in 2 fleets of 9 before it began early, and in 13 of 18 after.
The manual now says one epoch, and the rest is a known issue.

**Tests.** `TestSavedReadingsCountIfTheFleetIsBackInTime`. `TestSavedReadingsCountUntilTheirEpochIsFinal` is expected to fail.

**Cost.** Such a process may begin a stripe that no total needs.
