# Flags that covered one epoch of six

**Found by** the review of 78fb152.

## How it showed

A series of a 60 s sender was rejected, or its whole request was. That epoch was flagged, and the next five were too low with no flag.
A scraped gauge lost a series, or `--drop-label` merged two that came in separate requests, with no flag at all. After a crash, epochs read 10 for 110 until the slow sender's next report.

## The cause

A flag was set in the epoch in which a loss was noticed. Only a series that was being followed could carry one into later epochs, and what is rejected, or was followed by a process that crashed, has no series.

## The fix

- A *shortfall* flags a metric until its sender's next report is due. One for a request that could not be read flags them all. Shortfalls are saved at a stop.
- The agent keeps a note on disk of each service's processes, interval and metrics. A process that has no saved totals flags those metrics until the senders are back.
  The totals themselves cannot be saved that way, since an old copy would count growth twice. The note can only flag, so any copy is safe.
- The scraper remembers each page's gauges, and the receiver remembers for the whole epoch which series set a gauge.

`TestWhatASlowSenderLosesIsFlaggedInEveryEpoch`, `TestGaugesThatMergeAcrossRequestsAreFlagged`, `TestAGaugesSeriesThatVanishesIsMissedForAnEpoch` and `TestAnOTLPSenderIsStillMissedAfterACrash` show the bugs.

## The cost

One OTLP request that cannot be read makes its node incomplete for 70 s, since its sender's interval is not known. There is one more small file, which is written when the set of services or metrics changes.
A service that goes away while its agent is down is missed for five minutes, as it would be otherwise.
