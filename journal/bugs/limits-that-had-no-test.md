# Limits that had no test

**Found by** a review of e10c37fd's manual against its promises. Each was described there, and no test showed it. All but one part still show, and now have tests that are expected to fail.

| Fault | How it shows today | Why it stays | Test |
| --- | --- | --- | --- |
| [A drifting clock](a-clock-that-crept.md) stays counted. | At 2 to 20 ms a second, a simulated node confirmed writes for 3 to 13 s after it was 0.5 s off. | The fleet's time comes with each epoch's total. | `faults.TestAClockThatHasDriftedOffConfirmsNoWrite` |
| Answers lack writes when [most clocks run off](../counting-clocks.md). | With six clocks of nine at 83 ms a second, an epoch had 1 of 395 writes, and was `partial`. Once the clocks were set, windows had all 6,034. | Nodes and feeders would need a steered time. | `faults.TestAnswersHaveEachWriteWhileMostClocksRunOff` |
| An epoch's breakdown goes with its holders. | After a crash of all twelve nodes the epoch's totals can be read, and its regions cannot. | It would have to be saved in every epoch. | `past.TestAnEpochsBreakdownOutlivesItsHolders` |
| A region with no name cannot be forgotten. | With 21 neighbouring sites of 80 down, `forget` refuses the middle one by region and by node. | Its places are only a number. To lower that could forget sites that are merely cut off. | `faults.TestASiteThatIsGoneWithItsNeighboursCanBeForgotten` |
| In a large region a newcomer hides a later stop. | One node stopped, three started and five stopped. A simulated region of 1,040 had 3 `departed` and 3 `replaced`, and one of 100 had 5 and 1. | Blocks send counts, and no times. | `roster.TestANewcomerToALargeRegionDoesNotTakeOverFromALaterStop` |
| An idle agent takes over 20 MB. | After 30 s it had 29.6 MB resident, of which 4.5 were private. e10c37fd had 28.4 and 4.2. | The rest is the program's file. | `endtoend.TestAnIdleAgentTakesUnder20MB` |

**What no longer shows.** `/v1/missing` lacked sites with no `truncated` after a fleet had shrunk from over 64 regions. `faults.TestAListSaysThatItLacksSitesThatHaveLeft` shrinks one from 80 to 40, and passes.

**Wrong guesses.** A clock that takes three steps to 0.6 s confirms no write an epoch later, so the test slews it. The large region was right in two first tries. In the second a newcomer had the first stop's block, which ends the region's run of stops.
That fleet takes over 20 s to simulate, so the test adds up two blocks.
