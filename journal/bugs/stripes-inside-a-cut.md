# Stripes inside a cut

**Found by** a test of the dashboard, on a loaded machine.

## The problem

The dashboard's `TestAPageOpenedInsideACut` failed under load. A minute after the heal, the page still shaded one epoch grey, and the agent said
"this node got no total of the labelled metrics of that epoch". The page was right: the agent had that epoch's headline, and never got its stripe.

## How it was found

The first guess was the heal: that the node took the majority's headline just before the deadline, and its stripe came too late. Two hundred simulated
heals, 10 ms apart, lost no epoch. The second guess was the page's backoff, but the agent gave the same reply to `curl`.

The test's fleet was then run with no browser, six at once on two busy cores, and asked for every epoch. The lost epoch was nearly always the first or second of the
*cut*. The cut-off node's trace showed a headline of one node, and a stripe with no total.

A node whose timers are late gives each silent peer ten times that lateness before it gives up on it, and tries two at a time. Each lane climbs a ladder of its own.
The headline's reached the top in time. The stripe's began later, had other candidates, and was still climbing when totals froze. A refill cannot mend that, since no peer has this side's figures.

The simulator shows it once the node is late all the time, and not just paused once: at 300 or 500 ms of lateness, with 10 s epochs.

## The choice

A node that has made a minority's headline makes a stripe's first total as soon as it holds as many nodes of that. The headline has already looked for everybody else.

The first form let any node do so, which is the same for a lone one. With it and without, on the same two cores, in 21 runs each:

| | Epochs with a headline and no stripe | Epochs with no answer at all |
| --- | --: | --: |
| Before | 12 | 6 |
| After | 0 | 12 |

The rule acts only once the headline has a total, so it should not move the second column. Those runs are too few to tell.

## No answer at all

The test still failed 2 runs of 8 under load, now because the first epoch of the cut had no answer. The headline's own climb can outlast the freeze.
In the simulator a steady lateness of 60 ms does that with 2 s epochs, and one of 700 ms with 10 s epochs. A late node is slow to make itself a root on purpose, since on starved hosts every node would.

Two rules were tried, each of which lets a node with no total make its own, halfway from the last call to the freeze:

| The node does so if | The starved day, in the epoch of its spike |
| --- | --- |
| No parent has answered, and no peer has spoken in that round | 622 and 614 of 624 nodes end on the fleet's answer, on seeds 7600 and 7601. Without the rule all do. |
| No datagram at all has come since the close | No change on seeds 7600 to 7602 |

With the second, the test did not fail in that way in 24 runs under load.

## A fault of the test

Two more runs failed at an earlier line, in the same minute: the page lacked nothing inside the cut. The lot had made the cut-off node the stripe's root for
that term, so it had the whole past. The test now cuts off a node that is not.

## What is left

Stripes that nobody foresaw, as in a fleet's first epoch, begin only after the headline's total. With 2 s epochs and very busy hosts they can miss the deadline on every node,
and that would fail the same test.
