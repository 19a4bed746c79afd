# Giving each epoch its share of an OTLP sender

The SDKs report once a minute, and an epoch is ten seconds. Growth used to count in the epoch in which it arrived. Two services with 300 requests a second between them gave two epochs of 9,000
and four of nothing, their gauges of 80 and 70 never met, and every window had a coverage of 0. Four rules flagged this and its relatives: slow senders, timers that do not divide the epoch, reports that
just miss the close, and two reports in one epoch. None noticed a sender that had stopped.

| option | rates | windows | why not |
| --- | --- | --- | --- |
| Count on arrival, and flag | wrong | right, but flagged | The default setting never gives a whole figure. |
| Write into the epochs that the report covers | right | right | They are final. |
| Divide each report over the next six epochs | right | right | A report on the other side of a close leaves an empty epoch, and the next a double one, again and again. |
| **A queue for each series, from which each epoch takes one epoch's length** | right | right | Figures are an interval old. |

The first was the released rule and the last was built. The middle two were only thought through.

The queue is a jitter buffer that sets its own depth. An epoch that finds too little is short and flagged, which leaves the series that much further behind, and so it has enough from then on.
That one rule replaced the four, and a sender that has stopped is just a queue that stays empty. A quick sender whose timer divides the epoch never queues anything.

In 1,600 seeded runs of two modelled senders, with intervals from 1 to 60 s, half of them with a pause and half with one resource for both, no epoch after the first 200 s was over 5% off without a flag,
and every total was exact. Without pauses 1.5% of epochs were flagged. Two real Go SDKs at their defaults give 3,000 in every epoch, to within 2%.

## What the queue needed

- **A way to catch up.** The depth only grows, so after a pause of two minutes a series would be two minutes old for ever, unflagged. At first one that was more than an interval behind paid out at once, and
  was flagged. That put the epoch above the truth, and [was replaced](#growth-that-comes-late).
- **Zeros for deltas.** An SDK leaves out a delta that is 0, so a later report from the same resource stands for it. That is unsound once two processes share the resource, which shows as two chains of reports that overlap.
- **A wider tolerance for one case.** 5% flags a script that posts about once an epoch, and 25% lets an 8 s timer read 8, 8, 12. So the wide one holds only where the last two intervals differ.
- **A second point for gauges.** Two start times on one gauge may be two processes, or one whose start slides. Adding them at once would inflate the second kind. A first attempt let the newer replace the older until the older start came again,
  but in delta mode every start is new, and two processes displaced each other for ever. Now each gets a series, and they share one reading, flagged, until each has followed on from itself.

How long to miss a silent sender is a guess: a pause must be flagged throughout, and a scale-in should not be flagged for long. Thirty epochs is Prometheus's five minutes.

## Growth that comes late

Two aims meet here: no figure is above the truth, flagged or not, and what was acknowledged is kept. A steady sender has an epoch's worth of growth for every later epoch.
So growth whose own epoch has closed has no place: it either inflates another epoch or is left out.

| option | why not |
| --- | --- |
| Pay it all at once, and flag | A window that begins with that epoch is above the truth. This was built first. |
| Never catch up | After a pause of two minutes every figure is two minutes old, for good. |
| Keep it under a second name, or date it for windows alone | Whoever adds the epochs up still lacks it, and the dates would have to travel with every total. |
| Take the last epoch's share of it | That is a guess, and too high if the growth came early in the gap. |
| **Reject the report, and say so in the reply** | The gap's growth is lost, as with a scrape. Nothing acknowledged is. |

The last was built, and [later given up](bugs/what-no-agent-can-mend.md) for the first. The middle three were only thought through. The decision has to be made when the report arrives, since the reply cannot be taken back.

On a real agent, a sender of 200 an epoch that paused for five epochs used to give one of 1,102. It now gives flagged zeros, and then 201.

There is one exception. If the agent was stopped, paused or not counted, it has told the sender to retry, or has acknowledged growth that it then could not hand out. Losing that would make every rolling restart lose counts.
So it is still paid at once, in a flagged epoch, as is the queue at a stop and a follower's lines. No agent can meet both aims there.

A first guess took a series' own interval for its usual delay. A Collector that batches for a minute would then lose most of a 2 s sender for ever. So a silence that recurs within five minutes counts as usual.
A sender with no rhythm, such as a function that flushes after each call, still loses the report after its longest silence of that time.

Running the seeded tests on 80 seeds, with a ceiling on every epoch, found three more faults. After a restart, a 60 s series could learn its interval too late to be owed its backlog, and then lost a report.
And when two processes with one resource sent deltas, the later one's series could be taken for idle, or be forgotten, within an epoch, and then add a second share: 12,006 for 10,000, unflagged.

## Restarts

An agent sits out the epoch in which it starts, and used to acknowledge OTLP in it. With a sender that retries, two restarts left 1,141 of 1,379. It now asks the node whether the epoch counts before it touches any state, and replies 503 if not.

`Retry-After: 1` looked safe and was not. Go's SDK waits 2.5 to 7.5 s, then up to 11 s, and gives up after 10 s in all. In a run with 10 s epochs it dropped a report. The header now names the next epoch.

A 503 does not help cumulative sums, which are the default: the new process has no base, and loses the growth between two reports. So the totals are saved at a clean stop. A saved base that is used after any other process has counted
from it counts twice, and an old disk is a fault that must cost no right answer. No test on the file can prove that no process ran between, so there are three: it is deleted when read, it is good for two epochs, and a copy, which has another
inode or a later change time, is ignored. A longer life would suit slow pod restarts, and was given up for that reason. The queue is not saved but paid out, since the node may never come back.

## Repeats and batches

Repeats were known by the hash of the whole request, which a Collector defeats by batching anew. They are now known point by point. Equal points within one metric of one request are numbered first, since a Collector that strips an attribute sends those.

The Collector's default batch of 8,192 points with 12 attributes was over the limit of 24 MiB decoded. With a limit of 48 MiB, sixteen JSON requests at once took an agent to 137 MB, so it is 40. Peak resident memory, over five requests:

| request | body | peak |
| --- | --: | --: |
| 8,192 sums, protobuf | 3.0 MB | 66 MB |
| The same as JSON | 6.8 MB | 74 MB |
| 8,192 histograms of 16 buckets | 5.0 MB | 84 MB |
| 8,192 exponential histograms, 20 of 160 buckets filled | 4.3 MB | 131 MB |
| 12,500 sums as JSON, 16 requests at once | 10.3 MB | 118 MB |

That last row was over the ceiling of 128 MB. The decoded request, the series' last totals, their waiting growth and all their writes were alive at once. Now each point is let go once it is read, and
histograms are recorded 4 MiB at a time. With four batches that each cover three epochs, the peak for running totals fell from 128 MB to between 96 and 113.
With 40 scattered buckets of 160 filled, which is near the limit on a request's buckets, it fell from 158 MB to 130, and to at most 127 in four runs with [less room for garbage](confirmed-writes.md#memory). What is left is mostly the decoded request, and only decoding it point by point would remove that.
