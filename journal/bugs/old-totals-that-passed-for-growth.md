# Old totals that passed for growth

**Found by** the review of 78fb152.

## How it showed

A histogram of 100 an epoch read 150,205, with no flag, after a restart with a wider `--otlp-keep`. So it did when a Collector stopped filtering it out.
Series that were resumed kept their old labels under a new `--drop-label`. A scraped `_created` that was the time of each scrape gave the whole total in every epoch.

## The cause

Each is evidence that was trusted beyond what it shows. "The last report lacked this series" was really "the last process did not follow it".
A histogram's start time was taken to date it even if it was half an hour old. And a new `_created` was taken for a reset, although the total had not fallen.

## The fix

- The saved totals name the flags that chose the series. Under other flags the totals are kept, but absence is no evidence until a whole report has been heard, and nothing is recorded under the old labels.
- A start time dates a histogram only if it is within the sender's last interval.
- A total that has a new start time and has not fallen adds only its rise, and is flagged. That much is growth whether or not it began anew.

A new format for the saved totals would have cost every series a report at the upgrade, and again at a rollback. So the new fields travel as the name of a sender that has no series, which 78fb152 reads and forgets.
That sender first had the ID 0. So has a resource with no attributes, and `TestOTLPTotalsOutlastAnUpgradeAndARollback` counted 400 of 500.

`TestAnOldTotalThatWasNotFollowedIsNoGrowth`, `TestResumedSeriesTakeTheNewChoiceOfLabels` and a case of the scraper's `TestCounters` show the bugs.

## The cost

After a change of those flags, and once at the upgrade, a node's OTLP metrics are incomplete for about one interval of its slowest sender.
A scraped counter that is reset, and passes its old total within one epoch, adds only the difference.
