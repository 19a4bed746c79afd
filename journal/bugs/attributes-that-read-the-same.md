# OTLP series that differed only in an attribute's type were taken for one

**Found by** a tester, on real agents with the Go SDK at its defaults.

One counter had `status` as the number 200 on one code path, and as the text "200" on another. Five epochs read 333 for 1,000 with no flag, and all later ones 0, flagged.

There were two causes. A series' ID was a hash of its attributes' text, so both had one running total, which seemed to fall.
And the doubt about a second total with the same date had no span, so it flagged only the last epoch of the report.

Hashing the types into every ID would have changed those of all saved series with a number among their attributes. After an upgrade or a rollback their old totals could then pass for new ones.
So the first series keeps the ID of its text, and another with the same start time and other types gets one of its own. The saved format is unchanged.

Series that nothing tells apart, as after a Collector removes an attribute, now flag their metric until the next report. That includes equal totals, which passed for a repeat, and gauges, of which the last one won.

**Tests.** `TestSeriesThatDifferOnlyInTypeAllCount`, `TestATwinThatAppearsLaterTakesNoOtherTotal` and `TestSeriesThatNothingTellsApartAreFlaggedInEveryEpoch`.

**Cost.** Types are not saved. A twin that first appears in the report after a restart may be given the other's total, so its first value is only a base, and the metric is flagged for some reports.
A sender that dates two different totals of a series alike is flagged for one interval.
