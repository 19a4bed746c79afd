# A call from a dead namesake

**Found by** the simulator's random schedules: `shapes` 9110408.

**How it showed.** The older of two processes with one name crashed 0.15 s before an epoch opened. The clone, alone by then, sat that epoch out. It confirmed no writes, and the answer counted 6 of 7.

**Cause.** The link between them was 600 ms slower, so the older one's last call came after the opening. A clone yields the open epoch to any call from an older process.

**Not fixed.** When the call comes, the clone has had the same bytes whether the older process lives or not. If it lives, it may be confirming writes for this epoch, and only one of the two can be counted.
To wait and see, the clone would have to hold its writes' receipts for the four calls that show a death, in every epoch. We did not try that.

**Test.** `TestACloneIsCountedOnceTheOlderProcessHasCrashed` is expected to fail.
