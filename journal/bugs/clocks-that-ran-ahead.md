# Clocks that ran ahead put right ones out

**Found by** a tester, on real agents. 78fb152 has it too.

**How it showed.** One region of three was slewed 1.5 s ahead. In 4 fleets of 5, nodes with the true time blamed their own clocks and dropped confirmed writes. Answers fell to 2 of 15, where 10 were healthy.

**Cause.** Datagrams from the future make a node poll four peers, since its machine may have stood still. The clocks that ran ahead were still vouched for, and were sometimes most of a poll. Each victim was one right witness fewer.

**Fix.** A vouched clock that has not seen itself move gives way to a poll only if most of the fleet disagrees, if eight peers do and none agrees, or if it is off by over 2 s. Otherwise the [survey](a-clock-that-crept.md) decides, which needs a sure lead.

**Test.** `TestClocksThatRunAheadPutNoOtherOut`.

**Cost.** A machine that stood still for under 2 s may need a second poll, or a survey if it runs several agents.

The nodes whose clocks ran away still lost their own confirmed writes. A write that was confirmed at 0.1 s off was lost if the clock was 0.75 s off by the close. Refusing writes did not mend that, and [delivering them](#delivering-the-writes) did.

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

## Delivering the writes

A slew moves the wall clock and the monotonic one, but not the machine's oscillator. So each reply to a hello gives that peer's time for as long as it is needed. The fix has four parts.

- **Finding out in time.** A clock that has been seen to move is surveyed at every 0.15 s of that. Until a verdict, a write that a peer's time puts over 0.5 s outside the open epoch is refused.
- **Borrowing the time.** After a verdict the node finishes its confirmed epochs. From 0.7 s off it takes no more writes, and goes by the median time of the vouched peers that disagreed. Its datagrams are stamped and judged by that time, so the guard against replays is unchanged. It tells nobody that it is vouched for.
- **Checking the dates.** Each epoch keeps the oscillator's reading at its first and last confirmed write. If the peers' time puts either over 0.75 s outside the epoch, as after a machine has stood still, nothing is borrowed.
- **A whole fleet.** At 60 ms a second all clocks were adrift at the close, and every node sat out. A node is now counted in an epoch that it began in time.

In the simulator, at 10% loss, clocks ran off by 2.5 s at eight rates from 83 ms a second behind to 83 ahead, from ten moments each. Each of those nodes took ten writes a second.

| Clocks that ran off | Fleets of 80 in which they lost confirmed writes, before | After |
| --- | --- | --- |
| One of 3 | 48 | 0 |
| One of 6 | 50 | 0 |
| Three of 40 | 65 | 0 |
| One region of three | 71 | 0 |
| All of 6 | 9 | 0 |
| Two regions of three | 41 | 12 |

No write counted twice. In the first four rows no other node blamed its clock, and the furthest that a counted write lay outside its epoch fell from 0.92 s to 0.53 s.
Real agents were built with a slew added to their readings of the clocks. Of six fleets of six, three lost confirmed writes before, and none after. No machine's clock was really slewed.

**What failed.** With surveys only at a total or a dispute, the verdict came late, and writes up to 1.3 s outside their epoch were delivered.
Refusing near a close by the clock's own movement alone flagged about a quarter of the epochs of fleets that moved together.
The last node of a region to borrow the time took its neighbours' datagrams, which came from the future, for a challenge, and kept its readings back for good.

**Tests.** `clock_runaway_test.go` in `lab/faults`.

**Cost.** A moving clock asks at least four peers at every 0.15 s that it moves. The last epoch or two of a node that borrows the time are `incomplete`, and it may report the problem `clock` up to two epochs later.
Where two thirds of the clocks ran ahead at up to 40 ms a second, they had about 1% of their writes refused, against none, and about four epochs were `incomplete`.

**What remains.** When most clocks run off, theirs becomes the fleet's time. A node that is left behind has not seen its clock move, so it cannot tell this from having stood still, and drops its writes.
If most run behind, they stop hearing the rest, who are still vouched for and can outvote them. `TestMostClocksThatRunOffLoseNoWriteOfAnyNode` is expected to fail.
