# Prometheus's totals through a restart or a pause

**Found by** the review of 78fb152.

**How it showed.** Six nodes reported 12,000 errors in one epoch, and the three scraped agents then restarted one after another. `peerstat_fleet_total` grew by 0 on each,
and `peerstat_answer_omitted_epochs` stayed 0. After a pause of 150 s an agent lacked 6 epochs of 23, again with none omitted.

**The causes.** A process added only the epochs that closed after its start, so those between the last scrape of the old one and that start were in neither.
It looked back only 90 s, and never asked its peers for what it had slept through. And the count of omitted epochs compared the labelled totals with the unlabelled ones,
which lacked the same epochs.

**The fix.**

- A clean stop leaves the totals to the next process, in the way that OTLP's are left. It adds nothing after that, or a page could show more than the next process starts with,
  and Prometheus would take the fall for a reset and count the whole total again. The last scrapes go along, so a series that is new still shows 0 first.
- An epoch is tried for as long as the history has it, ever more rarely. An agent that is scraped refills its history when it finds a gap.
- Omitted means every epoch that has ended and is not in the totals, whatever the reason.
- Without a bequest the totals start with the first epoch that was not final at the start, which no earlier process can have added. Earlier ones count as omitted, from a minute before
  the last saved state. A Prometheus that first comes within two minutes gets zeros, since a counter that had already passed its old value would hide the reset.

**Rejected.**

| Option | Why not |
| --- | --- |
| Save the last epoch that was scraped, and start again from there | Each Prometheus has its own, and they share one tally. |
| Save the totals now and then, to cover crashes | If the new process cannot fetch one epoch that the old one showed, its counter is lower. That reads as a reset, and so as a burst the size of the whole total. |
| Honour a bequest for longer than two epochs | Another process may have run between, such as an older release. Its small counter would then jump to the old total. |

**Tests.** `heir_test.go` in `prom`, and `TestPrometheusTotalsCarryOnThroughARestart` with real agents. Two older tests had the fault as their expected value: one left out the epochs in flight at the
start, and one did not count an epoch with no answer as omitted.

**Cost.** A scraped agent writes one more file at a stop, and copies the hour's headlines after a start. An epoch that is added late shows as a burst, where it used to be lost.
After a crash or a slow restart, the count of omitted epochs is an upper bound.
