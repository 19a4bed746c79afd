# The dashboard inside a cut, and what it keeps fresh

## "No answer" over healthy epochs

A page that was opened inside a cut-off region shaded the healthy past red, in every chart, and left it so after the heal. It made one request for the history of
both metrics. A labelled metric's past is with three holders, most of them outside the cut, so the agent said `not converged` for those epochs, and the page took
"I cannot fetch this" for "the fleet had no answer".

| Option | Result |
| --- | --- |
| Ask for the counts apart, by naming a metric that does not exist | Failed in Chromium with 300 labelled counters. Past 128 of a kind, the headline cannot rule a name out, so even that read needs a holder. |
| A parameter that gives only the counts | Written, and replaced before the page used it. In the same test a plain gauge could not be had either, since its name might also be a labelled counter's. |
| `held_only=true`: whatever every node holds, with no fetch | Chosen. One local request gives the counts and plain metrics, and each other metric has a request of its own. |

Every epoch that is lacking has its own backoff, in epochs, and all become due when a region returns or a tenth of the fleet does. The same rule refills an epoch that the stream
could not serve, which had stayed a hole for good.

Measured once, on the demo with 70 agents, 2 s epochs, 5% loss and 3 minutes of history, on a page opened inside a region of six: the counts and incidents came in 0.2 s and the
breakdown in 0.3 s. The request for the whole past took 3.4 s, and lacked 50 epochs. The charts were whole 2.1 s after the heal.

A screenshot of that test showed a fault that no assertion had: the axis said 600 where the line was at 6,000. uPlot is given shares of the axis, so its own scale never
changes, and it kept the old ticks when late figures came for the same times.

## Stale lists

The missing nodes were asked for only when the counts changed, and at most every six epochs. But one node can die as another returns, and no count shows it. The breakdown was
made once for each press. Both now follow each epoch while the tab is visible. On 100 agents with five dead, a node sent these bytes an epoch, each a mean of eight epochs:

| No tab, before and after | A tab | A tab with the breakdown |
| --- | --- | --- |
| 5,271 and 5,754 | 6,020 | 6,162 |

The list scans only regions that are short. In a very large fleet that is all of them, for each agent that has a visible tab. That has not been measured.

## Which metric to open on

The demo's page opened on a labelled metric and its rows showed a plain one. Putting the view in the printed address would have mended only that link, and broken scripts that append a path to it.
The page now prefers metrics without labels, which also have their whole past inside a cut.

An empty picker used to stay empty, since listing names fetches every series once. It now asks again after one epoch for each labelled metric that it knows, up to 30.

## Incidents

An incident was a stretch with one combination of troubles. Adding "some nodes are missing" to that would have cut every other incident to pieces in a large fleet, where some node is always down.
Each trouble now has its own stretch.
