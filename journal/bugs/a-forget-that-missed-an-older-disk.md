# `forget` left the debts of a name's earlier disks

**Found by** independent tests, as two leads: a node had aged out twice, and another stayed expected after it had moved and stopped.

In each case a node crashed, and was replaced on an empty disk. That one went too, and the name was forgotten.

| What showed | Cause | Fix |
| --- | --- | --- |
| The successor was on another address, and stopped. No later minute turned final, on real agents too. | `forget` first wrote off the epochs since the name was last seen. Its search for unpaid claims then found that very row, and took all earlier ones for paid. | The search leaves that row out. |
| The successor was in place, and crashed. The first crash stayed owed, and if that node had aged out, no later minute was final. | The write-off began at the last sighting, or an hour before the last row. | It begins no later than the last row of any earlier disk that has neither stopped nor been forgotten. |

The second was shown only in the simulator. A first try asked which epochs each write-off covers, but rows that a read brings no longer say.

**Tests.** `faults.TestForgettingANameEndsTheClaimsOfASuccessorThatHasGone` and `TestForgettingANameEndsTheDebtsOfItsEarlierDisks`.

**These leads were no new faults.**

- A node that had moved stayed expected after its stop. Of seven kinds of move on real agents, only a kill and an empty disk did that. The killed process is then awaited as the manual says. The tester's own case was not at hand.
- `forget` of a departed name leaves `departed` as it is. That [is meant](a-forget-that-erased-the-departed.md), since the node may have started inside a cut.
- A replacement on an empty disk in a fleet's first minute left nothing owed in 60 simulated schedules with a clean stop.
