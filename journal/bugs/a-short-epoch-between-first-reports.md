# An epoch between a process's first two OTLP reports was short

**Found by** a tester, with the OpenTelemetry SDK for Go, exporting every 15 s. A steady 1,000 an epoch read 500 once, with no flag.

**Cause.** The first report filled one epoch and half of the next. A sender was awaited only after its second report, and missed only once that was overdue, so nothing flagged the epoch in between. Any interval that is no whole number of epochs did this, at about half of all starting times.

**Fix.** Until its second report is due, a sender that is not declared a job is awaited like any other. The same case now reads 500 flagged, and 1,000 from then on.

**Test.** `otlp.TestNoEpochIsShortWithNoFlagBetweenAProcesssFirstReports`. The case "slow beside fast" of `TestSeriesInEveryEncoding` had asked for no flag on such an epoch, and now asks for one.

**Cost.** One more flagged epoch when such a process starts.
