# From running totals to an epoch's growth

Prometheus and OpenTelemetry sources send running totals. The first scraper took the difference of two scrapes, and gave any series that was new
or had fallen a fresh base. That read an outage's first 5,000 failures as 0, a glitch to 0 and back as 900,030, and two workers on one port
(1000, 50005, 1010, 50015) as 49,005 every other epoch, all at full coverage. Package `growth` now decides for both sources.

[When a first value is growth](first-values.md) and [pacing OTLP](pacing-otlp.md) later replaced the rules here for new series, slow sources, fractions and repeats.

## A fall with no new start time

| rule | glitch | two workers | true reset |
| --- | --- | --- | --- |
| Count from zero, as `rate()` does | 900,030 | 49,005 and 1,010 | right |
| Take a fresh base | 900,030 | 49,005 | short once |
| Count only above the highest value seen | 20, misdated | one worker's share | nothing for hours |
| **Add nothing until it has risen for 2 more points, twice that after each further fall** | nothing for 3 epochs | nothing | nothing for 3 epochs |

These were worked by hand, and the last row is tested. A fixed wait is not enough, since workers that answer at random often rise twice in a row.
With the doubling, 200 seeds of 2 to 7 workers give no unflagged figure after the 30th point. The highest value is still kept, for a glitch that outlasts the wait.

A changed start time looked like a sure sign of a reset, and is not: workers each have their own, and a stepped clock moves it. A reset needs a later
start than any seen, and two of three signs: it moved by more than its wobble, it lies after the last point, the total fell.
OTLP's start times are exact, so there the start is simply part of a series' identity. A reset is then a new series, and workers that share a resource stay apart.

A scraped reset is counted from zero and still flagged, since what the old process counted after its last scrape is gone. An SDK flushes when it stops, so OTLP's is not.

## Workers with like totals

Two points of doubt were too few: a worker often answers three times running. Now a fall earns only two if a reset could have left that much, and otherwise 16.
Of 2,000 seeded runs of two workers, those with a figure at full coverage after the first fall:

| rule | totals within 1% | totals far apart |
| --- | --: | --: |
| Always 2 points at first | 1,073 | 1,062 |
| 16 if it leaves over ten times the last growth | 2 | 205 |
| **And if it only undoes what was gained since the first sight** | 2 | 1 |

Before the first fall, two epochs on average, only the process's own metrics can tell. Linux dates a start in ticks of 10 ms after a boot time in whole seconds, so a wobble
is whole seconds and a change of ticks is another process. So is less CPU time under the same start. Without those, rising pages of two workers are byte for byte
those of one process. These were weighed and not built:

- Doubting a whole page when one series falls would let one mistyped counter blank all the others.
- Sixteen scrapes at the first sight would find most pairs, but burden every honest target, and miss a pool whose first worker takes all that it can.

## Gaps and slow sources

Growth across a failed scrape is dropped: after an hour's outage it would be 360 epochs' worth in one. A slow OTLP source cannot be told from a gap,
and the SDK's default is 60 s, so its growth is taken and flagged. Epochs in which only faster sources feed the same metric are flagged too, being short.

## Smaller choices

- All targets' readings are recorded together at the end of a round. With a loop for each target, a pause between two of them would leave a short figure unflagged.
- Carrying fractions made 0.4 s an epoch read 0, 0, 1. Fractional growth is refused until `--counter-scale` names a unit.
- A series that is forgotten for room would pass for new, and count its whole life again. A 32 KiB Bloom filter remembers that it was there.
- Retried deltas are recognised by the hash of the whole request, not point by point: a Collector that strips an attribute sends equal points that must all count.
- An empty OTLP point is 2 bytes on the wire and over 100 decoded, so a body's decoded size is estimated before it is decoded.
- "Not sent before" first meant new for any resource that had reported twice. After the agent's restart, a second worker with the same resource may still be
  backing off, and its whole life would count. An unseen older start time is now trusted only after five minutes.

## Costs

The OTLP messages without gRPC (`go.opentelemetry.io/proto/slim`), protobuf's JSON and a YAML parser took the stripped binary from 13.8 to 14.6 MB, and a lone
idle agent from 12.8 to 13.9 MB resident, nearly all of it mapped file. On a busy machine, a selected series costs about 4 µs from request to frozen summary, scraped or as
OTLP protobuf, and 9 µs as JSON, alike at 5,000 and 20,000 series. A line that is not selected costs 0.1 µs.

## What a review found

- **The first jump between workers counted.** 1000, 50005 gave 49,005, since doubt began only with a fall. Withholding every source's first
  rises would cost all honest sources two epochs. Scraping again at once finds another worker only half the time. So only a leap is withheld:
  over ten times the total, in the two points after the first sight of a source with no start time. Without a floor of 2,000, a
  counter that went from 1 to 15 was doubted.
- **An OTLP interval of 600 ms gave 18, 24, 18 in 2 s epochs**, for a true 20, under the 25% that counted as slow. A feed whose timer is steady is now
  flagged when the epoch's reports cover 5% too much or too little. Judging every report so flagged each process's first, which is always irregular.
  A report that is due at the close may land on either side, so a promise flags the epoch that it misses.
