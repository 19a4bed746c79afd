# Garbage outran the collector

**Found by** CI, in which `TestWindowsOverNewSeriesExhaustNothing` failed with no message on record. We saw it take 128 and 129 MB, and fail in no other way.

## Causes

- **Reads added up labels that nobody had asked for.** A window's total first merged and folded up to 75,000 series, which took some 30 MB, on the reader and again on a keeper. The keeper's share is in no budget.
- **Nothing made heavy work wait for the collector.** Go gives up its memory limit once collecting takes half of the CPU. With the first cause mended, reads were quicker, made garbage faster, and peaked higher.
- **Large sums were encoded only to learn that they fit,** and decoding built the labels' text twice.
- **Inputs kept 24 bytes for each boundary of a histogram,** in last totals and in growth that waits for its epoch. They now keep about ten.

## What each step gave

Peaks are in MB, of the highest of five agents. All runs shared five cores with other runs.
These builds took heap profiles as they ran, with `GOMAXPROCS` at 8 or 32.

| Build | Runs | Peak |
| --- | --- | --- |
| Before | 2 | 120, 137 |
| Readers drop unread labels first | 2 | 117, 127 |
| Keepers do too | 9 | 105 to 154 |
| Heavy steps wait for the collector, and make fewer copies | 6 | 97 to 114 |

Plain builds then ran side by side.

| Load | Before | After |
| --- | --- | --- |
| Two fleets, the last pair beside a compiler | 105, 107, 110, 122, 129 | 95, 97, 103, 103, 104 |
| Four fleets, `GOMAXPROCS=8` | 101, 104, 105, 106, 108, 112 | 94, 99, 100, 106, 106, 108 |
| Four fleets, `GOMAXPROCS=32` | 112, 117, 117, 120, 121, 122 | 106, 109, 110, 112, 113, 117 |
| Beside 12 busy loops | 103, 105 | 98, 108 |
| `BatchesOfExponentialHistograms` beside those loops | 111, 113, 124, 139 | 102, 104, 110, 113 |

An agent by itself uses at most 8 cores. Its text and the collector's limit come to 109 MB, so peaks up to that are partly garbage that is allowed.

## The cost

Readers of one large window who name different labels no longer share its sum, and all but the first wait for two reads. Over the memory limit, each heavy step waits for a collection.
Each histogram of an input is packed and unpacked. None of these was timed.

## What is left

- A node's own row takes some 20 MB to fold in each epoch. That now sets the peak.
- `TestBatchesOfExponentialHistogramsExhaustNothing` needs most of a core: 11 to 16 s of CPU for 12 s of traffic. Beside the 12 loops it ran out of time in one case of four, before and after.
  Leaving less garbage in log entries and ceilings made no difference that we could measure, and was dropped.

**Tests.** `TestALargeWindowHoldsOnlyTheLabelsThatEachReaderAsksFor`, `TestAKeeperAddsUpLargeRowsOnlyByTheLabelsThatAreRead`, `TestHeavyWorkWaitsUntilGarbageOverTheLimitIsGone`, `TestTheBoundOnLabelsHoldsAndIsClose` and `TestPackingLosesNothing`.
