# An alert ended because its counter had gone quiet

**Found by** the check that opened this round, and left open by [the first mend](quiet-and-new-counters-in-a-query.md).

Five minutes after its last write left a rate's range, a counter had no series. So an alert on low traffic, or on the share of requests that succeed, was resolved in the midst of a total outage. With `for: 8m` it never fired.

Now a rule that stops holding for an open alert is evaluated once more. In that pass each selector of totals that has no series with the alert's labels gets one that has not grown. The pass can only keep alerts, and raises none.

| Option | Outcome |
| --- | --- |
| Look for series over the whole hour. | Rejected. Every evaluation would read 360 epochs, and the alert would still end after an hour. |
| Have each sender remember the series that it saw. | Rejected. A deploy of the senders would resolve the alert. |
| Take the series from the alert's labels. | Built. Those already pass from sender to sender. |

A tester of this fix found that it kept `count(x) > 0` firing for ever. So a third pass gives those series NaN, for which no comparison holds. A rule that holds even then is about presence, and is not kept. Nor does the left side of `(old or new) < 20` get a series, since it would hide the right.

The cost is one more evaluation in each epoch in which an open alert does not hold, and two while it is kept. An alert on a retired route now fires until the rule excludes it.
It does not help where `label_replace` or `label_join` has rewritten the labels of a selector that still has other series: a zero beside those could keep an alert whose traffic is back.

The tests are `alert.TestAnAlertOnLowTrafficOutlastsALongSilence`, whose nine rules all fail without the pass, and `TestAQuietCounterKeepsNoAlertOnHighTraffic`.
