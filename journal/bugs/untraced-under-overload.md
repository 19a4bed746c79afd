# Seen under overload, and not traced

None of these has a test yet.

**Fourteen real agents under faults for 87 minutes, at 6e744c84,** took 1,170,211 writes and were checked from outside.

- An agent that followed a log was killed, and came back on the same disk 68 minutes later. It said that its note of the position was too old or lost, and skipped the 9,774 lines in between, although their rotations were still there. The manual promises five days. A run at bc00c9c6 lost about as many.
- In one pass of reads no keeper of the history answered, and minutes lacked 1,955 writes that a longer window had. The reads that we looked at said `unsettled`. Later passes had those writes. A running total read short in the same pass.
- Minutes stayed owed, one of them for over an hour.
- One log line, written exactly as a minute ended, counted in a minute that the checker did not allow.

**Random settling schedules** show these. 491931f3 has the first of each too.

- `settling` 3840625, 3840885 and 3841006, all with 60% loss, do not end within three minutes.
- In `settling-nat` 3820286 a node whose NAT changes its ports every 25 s finds no keeper for one read.
- In `settling` 3840410 a clone stops while its original is cut off, and a final window then grows. The manual lists that case, but the checker does not excuse it.

**The roster** errs on the safe side in these.

- If a region's last node is found to have gone only epochs later, the minutes in between stay owed. That was seen once on 72 real agents.
- A node that left inside a cut was expected for one epoch more than the checker allows, in one random schedule.
- After a fleet has shrunk from over 64 regions, `/v1/missing` may omit sites that have left, and not say `truncated`.

**`expected` may be too low** in two cases that we reasoned out, and have not seen. In one, nodes start on 25870f5 during the upgrade from it. In the other, a region with a stale floor grows in the epoch in which others first go unreported.

**Some tests pass only in most runs or draws.**

- `TestWindowsOverNewSeriesExhaustNothing` peaked over 128 MB in about one run in eight, with several copies at once. Its peaks are a window's sum beside a keeper's, or several copies of a minute's row on their way to keepers. Holding the turn for a whole read gave 109 to 120 MB against 115 to 129, in six runs each, which is too few to pay for delaying settlement.
- `TestWindowsOutliveADeployAndAScaleInOnBusyHosts` passes 5 draws of 8. See [settling on busy hosts](../settling-on-busy-hosts.md).
- `TestALoneSurvivorThatIsBackWithinHalfAnEpochTakesTheReadings` passes 59 of 60.

**Nineteen short scenarios on real agents, at ef7ee6f4,** held 32 of 35 checks from outside.

- After kills and an empty disk, a window had 1,800 of an OTLP running total where the checker allowed 1,740. An earlier such case was growth dated 2 s early, and not doubled.
- A minute of an upgrade, read by region, lacks epochs of the old release and says so.
- After stops for good and then a kill of all, one minute owed nothing and still did not turn final.
