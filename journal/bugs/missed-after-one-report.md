# An OTLP process that had reported once was not missed

**Found by** a [model of workers](workers-that-come-and-go.md), and by [random pools on real agents](pools-that-start-and-crash.md). It is open in part.

**How it showed.** A process's second report was late or lost, and the epochs that lacked it had no flag. Two workers with no id lost their second reports and one its fourth, and three epochs read half.

**The cause.** A sender counted as one that goes on only once a report had followed on from another, so that jobs are not missed after each run.

**The fix.** A job that lasts a whole interval reports twice, by its timer and as it exits, and is missed anyway. So a first report that spans a known interval, to within 5%, is taken for a timer's. Known intervals are the SDKs' default and those of the service's other processes on the node.
Likewise two overlapping reports of deltas with equal spans show two workers at once.

**What cannot be mended.** Take a service's only process, with an interval of 10 s, and a job that runs for 10 s under the default. Each sends one request with the same bytes, and then nothing. The next epoch is short for one and whole for the other.
Flagging both would flag every job's metrics for minutes after each run, and so for good if it runs often. Taking a round span for a timer's was rejected for the same reason: jobs often sleep for round times.

**Tests.** `TestAProcessWhoseFirstReportSpansAKnownIntervalIsMissed`, `TestAJobThatIsShorterThanItsServicesIntervalIsNotMissed` and `TestAWorkerThatHasNeverReportedTwiceInARowIsMissed`. `TestAProcessWhoseSecondReportIsLateIsMissed` is expected to fail.

**Cost.** A job whose only report spans 57 to 63 s, or its service's interval, is missed for five minutes.

Finding pools sooner also flags a little more: in a model of 700 pools, flagged epochs rose from 39% to 42% where workers of deltas restart, and did not rise in steady ones.
