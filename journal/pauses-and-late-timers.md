# What a node can tell from its own timers

## The problem

Three faults had one cause: a node did not know that it had not been running.

- Paused for 8 s across each close, it answered pings between pauses and said that it was counted. `peerstat missing` named nobody in 9 tries of 10.
- After a pause of 150 s it was counted as whole in the epoch that it woke in. It also took the epochs that it slept through for ones that it had failed in, whose refusals are final.
- On starved hosts every total is late, and every node then polled four peers' clocks, several times an epoch.

## One measurement

A node compares the time at which it runs with the time that it asked for.

| It was late | So it |
| --- | --- |
| Across a close | Says so when a watcher pings it about that epoch, and in its status, if no total of about that size has counted it |
| By 5 s or an epoch | Is `incomplete` in the epoch that it wakes in, and fetches the answers that it missed |
| By 250 ms, twice in 10 s | Registers with no new watcher, starts no refill, and calls no peer silent. Once is not enough, or a node that wakes from a pause would not refill. |

A watcher could look a node up in the total, but that ties the query to one engine's manifests. The node's own account needs only its proof of inclusion.

With 15 real agents and one paused for 8 s across each close, 20 queries of 20 named it: `silent` during the pause and `late` after it.

## Clock polls

A late total is seldom the clock's fault, and acknowledgements already carry the peer's time. So a node now polls only with a cause: a step, a peer that disagrees, or
no acknowledgement since the close while its own timers are on time. Otherwise it asks one peer every 10 s, at a moment of its own.

Simulated, with one seed and the engine of c5aead8, in bytes a node an epoch:

| | Before | After |
| --- | --- | --- |
| Hellos and welcomes, the starved day | 894 | 133 |
| Asks and replies, the starved day | 201 | 134 |
| Hellos and welcomes, the real day at 1,000 nodes | 95 | 73 |

That did not end the collapse by itself: 1 epoch of 8 was whole either way.

A wrong guess: that a new process could stop polling once a vouched peer agreed. Three tests of aimed faults then failed 9 runs of 15, against 2 before. Those first
polls are also how a node measures its round trips to the regions. It keeps them, up to eight.

## Watching

In a calm fleet of 1,000, asks and replies are 2 bytes a node an epoch. In one of 50 they are 267 bytes and about 4 datagrams, since small fleets repeat each registration every four epochs.
Repeating them only after a total showed nodes coming or going cut that to 48 bytes. But in star-shaped networks a dead node then went unnamed in 4 lists of 84, against 1. Names matter more there than bytes, so it was left out.

## A clock that no majority had vouched for

Only a majority's total set the anchor against which steps are measured, so processes that had started inside a cut could step together, agree, and confirm writes. Anchoring at the first
agreement misses a step that comes before it. The anchor is now the process's first reading. A clock that NTP puts right after the boot is counted as soon as a vouched peer agrees, or a majority has moved with it.

## The flaky test

`recall`'s `TestOnRealProcesses` failed 6 runs of 30 under the race detector, each time because an agent "still ran 3 s after it was stopped". A stop may take 2.3 s, and the race
runtime sleeps for one more before it exits. With `GORACE=atexit_sleep_ms=0` for the agents, 30 of 30 passed.
