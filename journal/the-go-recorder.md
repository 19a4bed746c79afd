# A recorder for Go programs

## The problem

A reading from Go was one HTTP request, about 250 µs. Peers' clients take under a microsecond, since they add up in the process.
Adding up brings three risks that a single write does not have: a reading can land in the wrong epoch, a retry can count twice, and a killed process can leave a short total that looks whole.

## Choices

**When to send.** A fixed period smears up to that period into the next epoch, and not by the same amount each time. Four flushes a second would keep that small, but cost the agent four writes a second for each series.
So there is one a second, and one 250 ms before the close. The shift is then the same in every epoch. Three small batches have since [cut it to about 6 ms](bugs/readings-that-slipped-into-the-next-minute.md). The epoch's length comes from a receipt, so the write token is enough.

**Late readings** are sent with their date, under the same number as the attempt that named the epoch. The agent looks at the number before the epoch, so at most one of the two counts.
Pouring a backlog into the open epoch, as a log's follower does for two minutes, would show a burst that never was.

**A request for each metric.** The agent takes all of a request or none, so one bad name would have cost every metric its readings. Halving a refused request needs two requests for each bad series.

**Observations are not rounded.** Bands of 1% would bound a series' size, but sums would no longer be exact, and the stated bounds of quantiles would not hold. Equal values are sent once, with a weight.

**One table for each CPU,** found through a `sync.Pool`, with keys in one flat buffer that is emptied at each flush. So series that come and go need no eviction, and a hot series is no shared cache line.

## Figures

CPU for each reading, in ns, flushes included. 10,000 series with four labels by Zipf's law, flat out for a second, on two cores of a busy virtual machine. Ranges are of three runs.

| | Recorder | DataDog's client 5.9.1 | client_golang 1.25.0 |
| --- | --- | --- | --- |
| Counter, 1 goroutine | 239 to 250 | 256 to 274 | 325 to 345 |
| Counter, 64 | 222 to 261 | 512 to 562 | 643 to 687 |
| Distribution, 1 | 641 to 713 | 471 to 547 | 1,071 to 1,227 |
| Distribution, 64 | 450 to 508 | 741 to 795 | 1,338 to 1,375 |

The aim is 50 ns, and nothing has been tuned. Things to try: a handle for one series, which skips the key and its hash, and counting equal observations in the table in place of sorting them at the flush.

## Wrong guesses

- Draining a table early at 2 MiB seemed to bound memory. With one goroutine flat out it lost readings in 3 runs of 3: each drain repeats every series' labels, so draining more often made more to send. At 16 MiB, and with the next change, none of 6 did.
- The backlog first held `api.Readings`, whose two maps take about 700 bytes. With 10,000 busy series, 64 MiB would have lasted 9 s, less than an agent's restart. It now holds keys, at about 100 bytes.
- A request for each metric seemed cheap. But a dated one waits for the disk, so after a pause of 25 s a recorder with 100 metrics and syncs of 10 ms had not caught up 100 s later. A late batch's metrics now share a request, once the agent has accepted their names.
