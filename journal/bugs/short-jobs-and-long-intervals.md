# Short jobs and long intervals

**Found by** the review of 78fb152.

## How it showed

Eighty short processes with one resource each reported a cumulative 1 as they exited, as under PHP-FPM. All got 200, and 68 were counted.
A sender with an interval of five minutes had each report put into one epoch.

## The cause

A total that overlaps another of the same series, or starts where it ended, was suspected of being that total under a new start time, and was only a base. For jobs that is the usual case.
And a span of over five minutes was taken for a gap, and never for an interval.

## The fix

A series that has reported only once, and whose successor lived under 2 s or comes from a resource that has lately run jobs, raises no such suspicion.
The first version still lost 1 of the 80: a job that started in the very millisecond in which another ended.
Intervals are now learned up to an hour. The first such span is flagged, since it may be a gap.

`TestShortProcessesThatOverlapAllCount` and `TestAReportOfManyMinutesIsSpreadOverThem` show the bugs.
