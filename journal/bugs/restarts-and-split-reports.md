# Inputs that were doubted for too long

Two inputs lost figures for good, though what came next showed them to be right. Both were flagged.

## A target that restarts often

**How it showed.** With HAProxy reloaded every ten epochs, its scraped counters stayed at 0. A test with eight reloads counted 1,900 of 8,000.

**Cause.** HAProxy dates its process as `haproxy_process_start_time_seconds`, which was not read. So each reload was a fall with no restart, as when workers share a port, and each such fall doubled the wait.

**The mend.** A name with a prefix dates the process, unless the page has the plain name too. That alone left the same fault for targets with no start time, such as nginx.
So a steady total that falls to about one scrape's growth never lengthens the wait. Workers do not look like that, since a step between two of them is no steady rise. A restart costs one scrape with a start time, and four without.

## A report in parts

**How it showed.** A Collector split a report, and an outage's first 500 errors were in its first part. None counted.

**Cause.** An old series that is absent as a new one appears may be the same total under new attributes. The old series was in the second part.

**The mend.** The first value is held, and counts as late growth once one report has had both series.

**Wrong guess.** My first version let it count once the old series was heard again, in any report. A total that goes from one attribute to another and back would then have counted twice.

## Not mended: a flagged epoch that is too high

I traced the four schedules of 4,000 that show it, hoping that one cap on each series' share would end them all. They have at least three causes.
Two skip a backlog within an epoch that has already taken some. One has a sender's clock stepped back while the agent was down, which a cap in time cannot see. One has two processes of a service that each fill the epoch.
The epochs are flagged and the totals right, so it stays a known issue.
