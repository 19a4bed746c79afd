# Clients that react to denials

## The problem

The controller passed `allowance / demand` of a key's requests, and all its test traffic ignored denials. One worker that sends 230 a second and sleeps for a second when denied needs 98.4% to pass for a limit of 50. At 22% it gets almost nothing, and at 100% it gets 4.6 times the limit.

## The rule

Every client that we could think of spends some time on an admission and some on a denial. So with `peak` for its demand when nothing is denied, and `pressure` for that when everything is:

    admitted / peak + denied / pressure = 1

A client that ignores denials has the two equal, and gets the old rule. The peak is the highest demand since the key was throttled. Each epoch's counts then give the pressure, and the equation gives the share for the next allowance. For a client that sleeps, the pressure comes out nearly the same whatever luck the epoch had.

The peak travels in the place that a rate's entry had for a quota's estimate, so the bytes are as before. An earlier release that is the root reads the pressure as its remembered demand.

## What was tried

These are the lowest and highest sliding minutes after the first two, in nine minutes on nine simulated nodes, as multiples of the limit. Each row adds to the one above, but for the one that was dropped.

| Step | Seeds | One worker heeds `Retry-After` | The same, at 1.5 times the limit | Six back off |
| --- | --: | --- | --- | --- |
| Before | 1 | 0.70 to 4.67 | 0.73 to 1.28 | 0.34 to 1.75 |
| Peak and pressure | 1 | 0.83 to 1.19 | 0.89 to 1.12 | 0.88 to 1.10 |
| A node spaces rare denials | 12 | 0.92 to 1.09 | 0.86 to 1.20 | 0.89 to 1.18 |
| The pressure's rise is bounded | 18 | 0.91 to 1.11 | 0.9 to 1.1 | 0.86 to 1.17, outside 0.9 to 1.1 in 8 runs |
| Dropped: it is always averaged | 18 | 0.91 to 1.12 | 0.90 to 1.12 | 0.90 to 1.13, but a flood that eases was outside in 6 runs |
| It is averaged after an overshoot | 24 | 0.88 to 1.10 | 0.89 to 1.10 | 0.84 to 1.16, outside in 2 runs |

Averaging after any overshoot, however large, kept a stale pressure through a heal, and gave 0.7 to 1.29. So it is skipped when the pressure has doubled.

The real day's faults then showed two more things.

- **The pressure fell too fast.** It fell to an eighth whenever the bucket was full, which the tail of a pulse can do, and the next pulse got three epochs' worth. It now does so only if the bucket was full already.
- **A stale peak was slow to let go.** A key that fell from six times its limit to 90% had up to 19.6% denied in the next two minutes, against 12% before. Spending the whole bucket at once gave 18%, and minutes of 0.6 to 1.21 for workers that wait. So the peak now falls with the pressure, if the key was mostly denied just before. That gives 10 to 17%.

Two designs were rejected on paper. Gates that open and close together by the clock would make every client's admissions linear, but a client could time them. A bucket on each node, shared out by demand, means nothing where a node sees one request an epoch.

## What is left

- A lone worker's minute turns on about 50 denials, so single minutes stray past 0.9 to 1.1. Spacing helps only where a node sees several of them, so a large fleet should be nearer to the second row.
- A client that has fallen silent because it was denied looks like the gap between two pulses. So the pressure falls by steps, and such a client gets almost nothing for up to a minute after its first flood.

[Workers that sleep long](bugs/workers-that-slept-lost-their-rate.md) and [costs that are charged late](bugs/costs-after-slow-replies-swung.md) needed rules of their own.
