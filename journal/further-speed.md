# What did the next steps gain for graphs, inputs and the page?

These were built on `a9e0ddc9`. **Only the keepers' step is in the product.** Speed waits until no known bug loses data, and one still does.

Each row adds to those above it. A cell is the range of three alternating runs on two cores of a virtual EPYC, with other loads on its other cores. The traffic is [the manual's](../docs/contributing/performance.md#getting-readings-in-and-out).

## A day's graph of 1,000 series, at a step of a minute

Keepers took 30% of the fleet's CPU, Prometheus's engine 26%, the reply's text 15% and the reader's decoding 8%.

| After | Seconds |
| --- | --- |
| The start | 1.24 to 1.33 |
| An iterator of our own, with no list of samples between | 1.20 to 1.40 |
| Times and recurring values spelt once | 1.11 to 1.24 |
| A keeper decodes and encodes a single minute once, which gave the same bytes in 540 of 540 simulated reads | 0.99 to 1.09 |

Across the world the last row took 1.5 to 2.6 s, and 0.8 to 1.4 s at a step of 5 min. The aim of 1 s is missed. The engine and the reply each run on one core, one after the other.

## Inputs

| After | Running totals, thousands a CPU second | Deltas | HTTP batches | A scrape, ms |
| --- | --- | --- | --- | --- |
| The start | 243 to 272 | 557 to 816 | 978 to 1,291 | 93 to 111 |
| `lookup.Table` with linear probing, in place of maps | 252 to 336 | 656 to 684 | 957 to 1,084 | 96 to 112 |
| A point's series and metric looked up once | 292 to 302 | 596 to 680 | | 104 to 110 |
| The log's entry, its frame and the memo sized once | 343 to 361 | 627 to 683 | | |
| A request's lists used again | 347 to 366 | 629 to 795 | 1,013 to 1,177 | 80 to 109 |

We expected the flat table to help every input, and it gained less than the noise. Growing buffers were the surprise: they were over 40% of what a report of running totals allocated.

## The page of 10,000 series

| After | ms |
| --- | --- |
| The start | 60 to 71 |
| Groups in the series' own order, with no list for each | 45 to 51 |
| No copy of each row for each family | 43 to 51 |

A map of labels for each group took 23% at the start. The page reads the public form of an answer, so only a form of its own could spare that.

## The recorder

| After | A count; after `With`, ns | An observation; after `With` | Its allocations |
| --- | --- | --- | --- |
| The start | 104 to 130; 64 to 116 | 269 to 296; 190 to 257 | 0.5 |
| JSON without maps or reflection | 106 to 126; 65 to 78 | 230 to 279; 125 to 159 | 0.06 |
| A kept series found without its key, and a list that doubles | 115 to 134; 45 to 68 | 169 to 188; 94 to 131 | 0.05 |

Flat out, some runs of observations had only 74 to 96% in their live answers, which were flagged, before these steps and after. Late batches go to windows: on a saturated machine and without these steps, live answers had 51% of 7,344,000, and the window all.
