# Wakes at heavy loss

`settling` 3840625, 3840885 and 3841006 exceed the fuzzer's three minutes. Each has minutes of 60% loss on every link. We suspected a leak of timers, and counted in 3840625, for each node and second:

| Seconds of loss | Wakes | Tries sent | Tries put off by the allowance | Transfers of the node that woke most |
| --- | --- | --- | --- | --- |
| None | 2 | 3 | 0 | 3 |
| 0 to 5 | 214 | 1,018 | 1 | 584 |
| 5 to 10 | 529 | 640 | 494 | 605 |
| 10 to 15 | 1,058 | 484 | 2,589 | 1,145 |
| 20 to 25 | 1,401 | 366 | 6,896 | 921 |
| 25 to 30 | 1,366 | 288 | 4,536 | 1,401 |

Nothing leaks: transfers expire, and in 3840885 the rate falls back to 2 after the loss. Most are the engine's states, totals and probes.
They use up the allowance. `Endpoint.try` then has each ask again within 200 ms of the next free datagram, which pays for few of them. Each such wake steps the whole node, and walks all its transfers.
The engine's invariants are not the cost: the first 80 s took 31 s with them, and 29 s without.

**Options,** as wakes a second in `TestHeavyLossWakesNodesSeldom`'s 12 nodes, over six seeds:

| Design | Wakes |
| --- | --- |
| A timer for each transfer | 119 to 153 |
| Timers rounded up to 20 ms, with over 128 transfers | 96 to 122 |
| That, and one queue for the transfers that wait for the allowance | the same |
| Rounded with over 64 transfers | 44 to 49 |
| Rounded with over 16 that have been retried | 48 to 54 |
| Rounded with over 32, while over 40% of round trips fail | 38 to 43 |

We had expected the queue to be the cure. But these nodes never use up their allowance, and on the 60 of `settling` 5100149 it only cut one run from 172 to 151 CPU seconds.
It also changes which message gets each datagram under overload. We took the last design, which changes nothing at the promised loss.

**What is left.** In that schedule two thirds of the time goes to received datagrams, each of which steps every stripe's round. It can still pass three minutes on a busy machine.
`settling-dated` 5200065 and 5500164 do, and were taken for hangs. In the first, simulated time goes on at about the pace of real time, with 550 wakes a node and second.
