# Why c5aead8 collapsed under a load that 49d829f carried

On 25,000 real agents, 49d829f held every epoch and c5aead8 held 2 of 16. Switching off c5aead8's repair rules did not cure it, so
something in the core had regressed. All figures here are simulated.

## Method

The simulator's CPU model was patched into commits between the two, and each ran `bench --day loss --nodes 624 --epochs 5` under two loads:
a steady `--cost 800us`, and `--cost 300us --spike 10`. Each cell has two or three seeds, from 101 on, so differences of one epoch mean nothing.
Once a cause was found it was switched off, and the search went on through the later commits. That took three rounds.

A cell gives the whole epochs, and the datagrams that a node sent in an epoch. The spike always costs one epoch in five.

| Commit | Switched off | 800 µs | Spike |
| --- | --- | --- | --- |
| 49d829f | | 8 of 10; 72 | 8 of 10; 55 |
| 1bea141 | | 6 of 10; 67 | |
| **afac3f3**, the next | | 0 of 10; 114 | 4 of 10; 124 |
| afac3f3 | cause 1 | 8 of 10; 65 | |
| bbdfbcd | cause 1 | 8 of 10; 65 | 8 of 10; 61 |
| **ccf3dfa**, the new engine | cause 1 | 0 of 10; 108 | 8 of 10; 89 |
| ccf3dfa | causes 1 and 2 | 4 of 10; 80 | |
| e654103 | cause 1 | | 11 of 15; 93 |
| **85ed58f**, after da30899, which does not build | cause 1 | | 6 of 15; 158 |
| 85ed58f | causes 1 and 3 | | 11 of 15; 104 |

## Three causes

Each takes *late* for *broken*. Each was a sound cure for the case that it was written for, tested with free CPU.

1. **A starved node threw away its measurements** (`awakeFor`, afac3f3). So that one pause should not stretch its timeouts, a node whose timer fired
   150 ms late ignored every round trip that overlapped the delay. A starved node has always just woken. It kept the timeouts of a calm day and retried
   into the queue. This came in with the datagram format, before the engine was replaced.
2. **Peers were judged by a deadline, not by tries** (`unanswered`, ccf3dfa). 49d829f gave up on a peer after three or more tries with backoff,
   so a slow sender was also slow to judge. The new engine gave up after one timeout and a quarter, and 100 ms.
3. **Old messages were held for a clock check** (`holdIfOverdue`, da30899). A message over a second old was not acknowledged until its sender had
   answered a check. In a starved fleet every message is that old, so delay became loss and more traffic.

## What sustains it

The same switches on c5aead8. "Polls" are the clock polls that start one second after a close without a total; off, they start 12 s later.

| Switched off | 800 µs | Spike |
| --- | --- | --- |
| cause 1 | 0 of 10; 109 | 2 of 10; 201 |
| all rules but supplements | 0 of 15; 107 | 2 of 15; 156 |
| those rules, and cause 1 | 0 of 15; 100 | |
| those rules, and cause 2 | 0 of 15; 98 | |
| the three causes and polls | 5 of 15; 88 | 5 of 15; 154 |
| those, and searching | | 9 of 15; 88 |
| those, and instead rumours, strays, floods or recounts | | 5 to 7 of 15; 149 to 164 |
| those, and all rules but supplements | 12 of 15; 31 | 10 of 15; 52 |
| 49d829f, for comparison | 11 of 15; 75 | 8 of 10; 55 |

So the three carriers are not the trouble: without its reactions to lateness, c5aead8's core does as well as 49d829f on under half the datagrams.
No single change shows that, which is why earlier tries at one cause at a time found nothing.

## Wrong guesses

- **That the new engine was the cause.** The first collapse is under the old engine.
- **That `awakeFor` was cleared,** because removing it from c5aead8 changed nothing. It was one of three.
- **The slower estimate of a region's round trip,** from the same commit. Undoing it left 110 datagrams. So did undoing the changes to which replies are sampled.
- **The engine's own notice of a pause.** Without it things got worse: 123 datagrams against 108.
- **The clock polls as the third cause.** They came in the same commit, and are easy to see in the traffic. Delaying them gave 5 whole epochs of 15.
- One round of trials seemed to show that no repair rule mattered. The switch had not been wired in, which identical figures gave away.

## Lessons

A node's own lateness should lengthen its waits, and never filter what it learns. Judge a peer by tries that were really sent.
Lateness alone must not set off a check, a poll or a search.

The fleet was also close to the edge. [Taking waiting datagrams in one step](cheap-events.md) was enough, with nothing switched off, for c5aead8's engine to
recover from the spike on three seeds of three.
