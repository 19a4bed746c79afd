# Where labelled metrics' bytes and time go

Simulated figures are single runs with seed 41, and those of 600 and 1,000 nodes use `--cost 100us --batch`. Waits differ by a second from run to run, so trust the bytes more.

## The roofline

| Case | Least that it can take |
| --- | --- |
| Labelled day, wait | Two stripes of 140 KB were first made 0.4 to 0.5 s after the close when events cost nothing. The outline and two hops of figures add about 0.8 s, and a carrier's death as much again: about 2 s. |
| Its busiest node | A root that serves seven readers sends 1.3 MB at 10% loss. |
| 200 series a node, on the bad day | With no series, 600 nodes send 9 KB each, with 57 datagrams for the live answer. A node's part of about 1.3 KB goes up once and to two keepers, which makes 14 KB before any carrier or parity. |
| 100,000 series, 1,000 nodes | The total has 3 MB, so 40 readers cost 150 KB a node. Offers come to about 190 KB, and a node's two copies for settlement to 130 at least. That is over the target of 400. |

## Each change

| Change | Measured on | Before | After |
| --- | --- | --- | --- |
| A row's 16 slices share one dictionary. | Settlement for each node, with 200 series, 600 nodes | 29.9 KB | 21.3 KB |
| | The same on the labelled day, 1,000 nodes | 99 KB | 88 KB |
| Holders collect a stripe's regions from the regions' heads. | What a root sends of them in an epoch | 1.35 MB | 0.2 to 0.5 MB |
| A layer is served to seven readers, and a small one to all. One budget had been spent on the first layer, so each revision went down a binary tree. | Every series, p99 and median | 7.4 and 3.3 s | 4.8 and 3.3 s |
| Stripes test their parent when the headline comes. One that took parts and died had been found by a poll, after 2 s. | The same | 4.8 and 3.3 s | 4.4 and 2.4 s |
| A stripe's waits grow with its last total, past 160 KB. | 100,000 series, 400 nodes, in 8 stripes: the busiest node's offers in two epochs | 1.9 and 8.0 MB | 1.9 and 1.8 MB |
| A layer of over 192 KB is fetched in chunks, which are sent in order. | The same fleet: until nine readers in ten have a layer of 2.4 MB | 9.0 s | 2.5 s |
| | One of 630 KB | 2.7 to 4.2 s | 1.5 s |

The first four together took the labelled day's busiest node from 4.7 to 3.7 MB at 1,000 nodes, and left its mean at 65 KB.
The starved day has 35 whole epochs of 40 on seeds 77101 to 77105, with 100 series a node and without. So has 25870f5.

## What lost

- **Deleting the layers' holders**, now that live rows keep a stripe. With 200 series, the layers of three holders and three readers are 0.4 KB of a node's 37 at 1,000 nodes, and less in a larger fleet.
  They are also the only copy for the seconds in which a root may die. We had taken them for the main cost. That is settlement.
- **Fewer, larger stripes.** 3 MB in 8 stripes, and not 16, put two large metrics into one. Its root took in 9 MB, and its readers waited over 5 s.
- **Waiting for a child whose offer is coming in.** The fleet's offers rose from 56 and 88 MB to 72 and 94.
- **Compression.** On captured messages zstd's fastest level left 52% of rows with 200 series, 76% of their offers, and 89 to 95% of the labelled day's offers and layers. It takes 300 KB for each agent.
  Much of the rows' gain was the repeated dictionaries, so those went instead.

## The limits

Counters stay exact up to 50,000 series, on a node and in one metric of the fleet. In `TestFiftyThousandSeriesOfOneCounterStayExact`, four real agents peak at 61 to 80 MB. A carrier adds up its parts in batches of 150,000 series, or 40 regions would take 200 MB.

250,000 in one metric was not tried. A decoded series takes about 100 bytes, and a window's room is filled by any flood of new series, which already takes an agent to 115 MB. Series would have to stay packed in memory, or a metric span stripes and slices.
Distributions stay at 4,000, since 20,000 would not fit a message.

## What is not met

- The labelled day at 10,000 nodes (557e5331, fresh seed 90417) has both of two epochs whole. Every series takes 4.7 s at p99, for a target of 3, while the headline takes 1.9 s. The mean is 42 KB, and 44 more for settlement.
  The busiest node sent 19.4 MB in one epoch and 6.2 in the other, for a target of 4. Of the first, 17 MB were replies about past figures, probably regions' shares. That was not traced.
- With 100,000 series on the real day, 400 nodes now have both of two epochs whole. Readers wait 7.2 s at p99, for a target of 5. The mean is 1.4 MB and 0.7 more for settlement, with one node in ten reading.
  The busiest node was the root of two large stripes, and sent 37 MB, 26 of them layers. Retries that must be served are the suspect. When a root is cut off, all regions send their parts again.
- With 200 series on the bad day, a node sends 17 KB in 81 datagrams, and 21 KB for settlement. Each epoch it sends its whole minute so far, 3.2 KB, 2.9 times. Sending only the epoch's 1.3 KB would save about 7 KB, but keepers would have to add rows and not only choose between them.
- Every event still steps every round. With 8 stripes that was a third of the simulator's time.
