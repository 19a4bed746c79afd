# A Prometheus that changed its address could count a total twice

**Found by** a reading of the code, after [the fix for two servers](two-prometheus-servers.md). Tests then showed each fault. [One rule](first-samples.md) has since replaced these fixes.

**A zero after a value.** An address that had not seen a series got its zero, even if the same server had had the value at another address. That happened at an address which it had left over two minutes ago,
and at a new one within two minutes of a start. `increase()` takes the fall for a reset, and counts the whole total again.
Now each page remembers up to when its series have been shown with their values, also through a clean restart, and never shows those as zero.
The tests are `TestAPrometheusThatReturnsToAnAddressGetsNoZeroAfterAValue` and `TestAPrometheusOnANewAddressAfterAStartGetsNoZeroAfterAValue`.

**The cost.** Nothing tells a server that has moved from a second one. So a second server now loses its zero if it scrapes more rarely than every two minutes, or comes late after a start.
A burst that is missed is the lesser harm, and is a known issue. Waiting longer for it would keep every new series at zero for the others, and delay their alerts.

**A scrape that timed out** used up its zero. Its closed connection also kept all later series at zero for two minutes. Now a scrape counts only if its page was written while the client still waited,
and the host's next connection takes the place of a failed one (`TestAScrapeThatTimesOutKeepsItsZeroAndHoldsUpNoValue`). The agent cannot know of a reply that is lost later.
After a pause it also writes `/metrics` before it notices that the client has gone. In ten of ten tries on a real agent, that connection still held a new series at zero.

**With `top`**, a group that a burst brings onto the page starts at its whole total, so `increase()` misses the burst. A zero would count its earlier epochs as new.
Its total before the burst would be right, but the group may be off the page again by the next scrape.

**A test that failed on a starved machine.** `TestObjectivesAndDashboardThroughAPartition` did so once, and that run was not traced. Pausing its agents for 5 s made a scrape time out, and the closed connection
then held the burst at zero for longer than the test waits. That failed both of two runs before the fix for such scrapes, and neither of two after it. The test is unchanged.
Of five pauses at other moments, two still failed it, each at a check of `PeerstatInputDropped`. So the test needs agents that are not held up for seconds.
