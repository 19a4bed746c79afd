# Clocks that ran ahead put right ones out

**Found by** a tester, on real agents. 78fb152 has it too.

**How it showed.** One region of three was slewed 1.5 s ahead. In 4 fleets of 5, nodes with the true time blamed their own clocks and dropped confirmed writes. Answers fell to 2 of 15, where 10 were healthy.

**Cause.** Datagrams from the future make a node poll four peers, since its machine may have stood still. The clocks that ran ahead were still vouched for, and were sometimes most of a poll. Each victim was one right witness fewer.

**Fix.** A vouched clock that has not seen itself move gives way to a poll only if most of the fleet disagrees, if eight peers do and none agrees, or if it is off by over 2 s. Otherwise the [survey](a-clock-that-crept.md) decides, which needs a sure lead.

**Test.** `TestClocksThatRunAheadPutNoOtherOut`.

**Cost.** A machine that stood still for under 2 s may need a second poll, or a survey if it runs several agents.

**What remains.** The nodes whose clocks run away lose their own confirmed writes. A write that is confirmed at 0.1 s off is lost if the clock is 0.75 s off by the close, and nothing tells the node beforehand that the slew will go on.
Refusing writes once the clock has moved half a second would save only the later ones, and would refuse all while a whole fleet is corrected. `TestAClockThatRunsAheadLosesNoConfirmedWrite` is expected to fail.
