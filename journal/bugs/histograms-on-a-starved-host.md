# Histograms on a starved host

`TestBatchesOfExponentialHistogramsExhaustNothing` peaked at 152 and 167 MB against a ceiling of 128, or never saw all its readings.
`TestWindowsOverNewSeriesExhaustNothing` reached 128 MB.

No reading was lost. The starved node missed epochs of its live answers, and the window showed them in `missing_epochs`.
In two runs that were left going, it was exact after 75 s.

## Causes

- Histograms had been given the limits of distributions: 4,000 series a node, or 1,000 folded. But a sketch is pruned and kept as its encoding.
  A histogram kept 24 bytes for each boundary, and up to as much spare room, in every closed epoch, row and window.
- On a slow host a batch straddles closes. Each epoch then has few enough series to stay exact, which is more work, and slows it further.
- A window's sum, the node's own row and settlement took 15 to 25 MB each, and took turns only with their own kind.
- Each point of a decoded request had its own copy of its attributes.

## What each step gave

All runs were on four cores of a busy machine, so the figures are rough.

| Step | Result |
| --- | --- |
| Series keep their histograms encoded | The highest heap profile fell from 183 to 79 MB. Epochs were still missed. |
| Heavy sums share one turn | Windows peak at 102 to 108 MB, from 126. |
| Histograms fold to 200 series a node, and 1,000 a fleet | Batches peak at 112 to 125 MB. A window takes 0.1 s, from 1.5. |
| Equal attributes share their memory | Batches peak at 99 to 114 MB. Beside 12 busy loops, 3 runs of 3 missed epochs. |
| A node keeps 1,000 series of histograms exact | Beside 12 busy loops, 6 runs of 6 pass, at 100 to 113 MB. |

Before the limits rose, those 12 loops gave 130 to 135 MB.

A lower limit for the collector, 72 MiB for 84, did not stop the missed epochs. Keeping only 200 series exact gained nothing over 1,000.
Charging a series for its boundaries would let small histograms have 4,000 a node. It was not tried.
