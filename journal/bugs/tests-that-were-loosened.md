# Tests that were loosened

**Found by** the review of 78fb152, which compared the tests with those of c5aead8.

| What had changed | Now |
| --- | --- |
| 41fd3ab deleted the case of a seed that hears the others and is not heard. | `TestASeedWithoutJoinThatIsCalledIsNoFleetOfOne` has it again, and passes. |
| d63c166 and c2d7bcb let unread labelled metrics cost 7.5 times their size, where it had been 2. | `TestUnreadLayersCostAtMostTwiceTheirSize` has the old limit. |
| 7dfb2d9 let a node that dies just after a close be missing from the stripes. | `TestStripesLeaveANodeWithItsHeadline` has the old demand. |
