# Clocks that ran ahead put right ones out

**Found by** a tester, on real agents. 78fb152 has it too.

**How it showed.** One region of three was slewed 1.5 s ahead. In 4 fleets of 5, nodes with the true time blamed their own clocks and dropped confirmed writes. Answers fell to 2 of 15, where 10 were healthy.

**Cause.** Datagrams from the future make a node poll four peers, since its machine may have stood still. The clocks that ran ahead were still vouched for, and were sometimes most of a poll. Each victim was one right witness fewer.

**Fix.** A vouched clock that has not seen itself move gives way to a poll only if most of the fleet disagrees, if eight peers do and none agrees, or if it is off by over 2 s. Otherwise the [survey](a-clock-that-crept.md) decides, which needs a sure lead.

**Test.** `TestClocksThatRunAheadPutNoOtherOut`.

**Cost.** A machine that stood still for under 2 s may need a second poll, or a survey if it runs several agents.

**What remains.** The nodes whose clocks run away lose their own confirmed writes. A write that is confirmed at 0.1 s off is lost if the clock is 0.75 s off by the close, and nothing tells the node beforehand that the slew will go on.
`TestAClockThatRunsAheadLosesNoConfirmedWrite` is expected to fail.

## Refusing writes once the clock has moved

A trial said `counted: false` once a vouched clock had moved by more than a limit since the last survey that cleared it, and began a survey at once. It was not kept.

In the simulator, clocks were slewed to 1.5 s ahead, from each of ten moments in an epoch, while one of those nodes took four writes a second for twelve epochs.
One clock of six moved at 20, 40 and 83 ms a second. Whole fleets moved together at 20 and 40 ms a second, and lost no confirmed write with any limit.

| Limit | One clock: fleets of 30 that lost confirmed writes | Writes lost | All six clocks: writes refused, of 9,600 | Epochs `incomplete`, of 200 | All of three clocks: writes refused, of 9,600 |
| --- | --- | --- | --- | --- | --- |
| None | 19 | 651 | 0 | 0 | 0 |
| 500 ms | 17 | 406 | 52 | 31 | 731 |
| 250 ms | 15 | 255 | 185 | 89 | 1,642 |
| 100 ms | 16 | 252 | 424 | 125 | Not run |

With 250 ms, one run of the tester's four fleets of real agents lost nothing. That case writes only in the middle of each epoch, at 20 and 40 ms a second.

**Why it failed.** At 83 ms a second all ten fleets lost writes with every limit, some confirmed when the clock had moved 21 ms. A receipt cannot be taken back, and a slew that will stop looks the same until it does.
Meanwhile a fleet that is corrected together dropped writes that would have counted. A fleet of three has too few peers to end a survey early, and at 20 ms a second refused for 24 s on average.

**Not tried.** The writes that are already confirmed can only be saved by delivering them. The node could close that epoch, and stamp its datagrams, by the time that the fleet last vouched for. That changes every use of the wall clock in the node and the link.

**A whole fleet can lose writes too.** With no limit, and all six clocks slewed together, an epoch with confirmed writes ended short or with no answer in 6 of 10 simulated fleets at 60 ms a second, and in 2 of 10 at 83.
By reading, those clocks move over half a second between two totals, so the nodes are adrift at the close and sit out, as after a step. This has not been run on real agents. `TestClocksThatAllRunAheadLoseNoConfirmedWrite` is expected to fail.
