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

**Alerts whose labels do not name their series.** An independent test of the alerts tried 26 shapes of rule, and five still ended after five minutes: `min` or `count` over routes, `label_replace`, and a rule's own label of the same name.
For an alert that its labels do not keep, the rule is now evaluated as of the alert's start, only to note the series of each selector. Those that have gone then stand at 0. The start passes from sender to sender.
That costs two more evaluations when an alert on totals ends. If the start cannot be read, the labels alone decide.

At first those zeros had no end, and a tester of the fix showed that a deploy which changed a `version` label kept `avg(...) < 120` firing for good. A dead route and a retired one look the same.
So the zeros now stand only while the selector has gained no series, and for an hour at most. After that such an alert ends, though its route may still be dead.
In the tester's case four of five alerts then ended after five minutes. The fifth had begun just after the deploy, with both versions as its series, so it lasts the hour.

That test also found that `changes(x[1m]) == 0` held for one epoch only. `changes`, `irate`, `delta`, `idelta`, `deriv` and `resets` lacked the five quiet minutes that `rate` has. And `changes` takes NaN for a value that stays, so the third pass took it for a test of presence.

The tests are `alert.TestAnAlertOnLowTrafficOutlastsALongSilence`, `TestARetiredCounterKeepsNoAlertForGoodThatDoesNotNameIt` and `TestAQuietCounterKeepsNoAlertOnHighTraffic`.

**A limit.** A dead route and a retired one give the same writes, so any limit is wrong for one of them. `alert.TestAnAlertThatDoesNotNameItsQuietCounterOutlastsAnHour` shows it.
An agent now warns when it loads such a rule: one that holds for a low total, and takes `min`, `avg` or a quantile before that or drops labels after it.
