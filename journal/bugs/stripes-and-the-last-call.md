# Stripes and the last call

**Found by** the review of 78fb152.

**How it showed.** A site that was back within 5 s was in the headline, and its labelled writes were not. A stripe that began late counted 1 node of 40.
When a whole fleet restarted, readings that it had saved were dropped if it was back later than about 5.5 s after the close.

**Cause.** Each lane applied the last call by itself: a node that meets a parent after it offers nothing until it has seen a majority's total.
A stripe that nobody foresaw begins after the total that shows it, so all its nodes could be late, and each waited for the others. So did the processes of a fleet that had just restarted.

**Fix.** A stripe goes by its headline: a node that was in time there is in time in every lane. A process that started after the close has no last call, since it has only what an earlier one saved.
The freeze still ends all totals.

**Cost.** Such parts may cause a revision up to the freeze, which leaves it 3 s to spread.

**Tests.** `tenants_late_test.go` in `lab/faults`. `TestAStripeThatBeginsLateCountsTheFleet` fails without the fix in all its fleets.
