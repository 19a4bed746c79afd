# Replies that passed for whole, and pages that ended for the wrong reason

## The problem

Every merged figure was right, and yet a reader could be misled in four ways. Each was reproduced on real agents.

- Ten agents confirmed a labelled counter, and four were killed 0.15 s after the close. The headline had left them and their stripes had not. The reply had 6 of 10, said `converged`
  with 10 of 10, and exited 0. Prometheus's running coverage took its count from the headline, and so said 100%.
- Six of nine agents stopped and never came back. Seven epochs later the fleet expected three, the answer was converged, and a firing p99 alert resolved.
- `match=stauts=~"5.."` gave 0 at full coverage. An objective whose metric never existed raised nothing.
- With default buckets and a limit of 300 ms, half the requests took 400 ms, and the burn rate was 0. The rule read only the lower bound.

## Status

The status of a reply is now decided where it is rendered, from every summary that it was made of. That is one place for answers, streams, histories and Prometheus.

We considered judging by a metric's `coverage`, which counts the nodes that reported it. A counter of errors is rightly reported by few nodes, so every such reply would be partial.
The test is on the nodes that a metric was *collected from*, as it already was for a window.

A first scrape reads its backlog in windows, which know only their lowest epoch. Reading a short window epoch by epoch would be exact, but takes 60 fetches in place of one,
just when the network is in trouble. So each epoch of such a window is credited with the lowest coverage. That can only understate.

## A label that no series has

An error would be the loudest. But a label that only failures carry is absent on a good day, and a stream or a scrape job must not fail then. So it is a warning in words, which the
command and the dashboard print as it is, and `absent_labels` for programs. A series that folding has stripped of all labels may have had any, so there is then no warning.
`by` on several metrics warns only if none has the label, because the shipped job groups two metrics by a label that one has.

The objectives had the same fault in another form: with a misspelt label or limit there are events and never a bad one. An objective now has events only while the series that tell good from bad exist.

## Holding a page

Two thresholds serve two questions. `PeerstatFleetShrank` asks whether someone should look, and takes a quarter of the fleet within 15 minutes, for two minutes, so that a deploy in large batches is quiet.
The hold asks whether a low p99 can be believed, and takes a tenth within the hour, at once: the share at which an answer turns partial. With the alert's own threshold, a rollout that
lost a fifth of the nodes would still have resolved the page, and with its delay the page would have resolved before the hold began.

The first idea was to alert on the rise of `departed` over 15 minutes. That number also falls as old stops pass their hour, which can mask new ones. The rule takes the fall of `expected`, and asks that `departed` explains it.

No agent can tell a planned scale-in from a failed rollout, so both hold a live page for up to an hour.

## Buckets

The nearest bounds travel as labels of a running total, not of a gauge. The objectives' job keeps totals, and a gauge of the newest answer is absent after a quiet epoch.
The alert fires only if the undecided requests could overspend the budget and would raise the burn rate by a quarter. A fine exponential histogram straddles almost every limit, harmlessly.

## Sorting

A group that may have lost readings to folding has a bracket that reaches the metric's maximum. Sorting by the top of that would tie every such group. They go by the readings that they kept, and the reply warns.

## What reading costs

We guessed that rendering was dear. A watched answer for 4,000 nodes in 40 regions takes 32 to 41 µs (`BenchmarkWatchedAnswer`), over a third of it in `encoding/json`.
A hand-written encoder would save under 0.2% of an agent's 15 ms an epoch, so there is none. On a dense host one wake-up costs 0.2 to 0.4 ms, and reading caused up to four an epoch beside the event itself:

| Wake-up | Before | Now |
| --- | --- | --- |
| Forgetting a rendered text after 2 s | each answer | only once 32 KiB are kept |
| Adding up the headline's counters, with four totals decoded each time, scraped or not | each epoch | once a minute unless scraped, with each total decoded once |
| A stream's heartbeat | two an epoch | only after 5 s without an event |

With that change alone, a lone agent with one stream and one write an epoch fell from 19.05 ms of CPU an epoch (18.4 to 20.1) to 17.73 (17.4 to 18.1).
Those are medians of eight processes each, side by side for 18 epochs on a busy virtual machine, from `/proc`'s `schedstat`.

`/metrics` decoded and rendered six totals to read six waits. `BenchmarkPagesOfAnAgent` gave 270 µs and 136 KB a page, and gives 22 µs and 21 KB now that it reads only the counts.

## A second breakdown got 429

A breakdown's memory is set aside before it is fetched, as if every region had full stripes, so two never fitted together. A smaller guess would break the bound on memory, and measuring every
read first would add a fetch to each. So only a read that would queue is measured, from the fleet's own figures.
