# The parts' budgets added up

**Found by** the review of 78fb152.

**How it showed.** With every kind of client on it, one agent took 286 MB, past the stated 132 MB and the DaemonSet's 256 MiB. Windows over long labels took 199 MB, and two OTLP senders 155 MB.

**The cause.** Windows, rendering, JSON bodies and OTLP each had a budget of their own, and streams and waiting requests had only a count. A read whose reader had gone went on, though its bytes had been given back.
A window also kept each long label twice, and the last large sum while it made the next.

**The fix.** They all claim from one budget of 48 MiB, and a read keeps its claim until the node has finished it. Work that does not fit runs alone, and streams do not count as company:
in the first version they did, and a few hundred waiting requests would have had every large window refused for as long as they stayed. A window's labels are kept once.

**What it did not achieve.** The mixed load takes 181 to 189 MB, windows over long labels 159 MB, and two slow OTLP senders of the largest batches 130 to 139 MB. At the mixed load's peak the live heap was 119 MB, of which the one window being added up had 16.
The rest was Prometheus's running totals (24 MB), a minute's roll-up (15), the closing of an epoch (14), a thousand connections (19, without their stacks) and the inputs' series. Those are data that was accepted, or ceilings that the manual states,
so refusing more requests cannot reach 128 MB. The manual now gives the measured peaks, and the DaemonSet's limit is twice the worst, which was 381 MB.

**The cost.** Large bodies now compete with reads and with each other. In the ten minutes of that worst load, on two cores shared with its clients, 99 of 121 large OTLP reports got 503 and 6 of 488 writes got 429.

**A ceiling on everything, tried and dropped.** A claim was granted only while the live heap, the stacks and the claim together stayed under a ceiling. That takes in all accepted data, with no list of its kinds.
Each row is one run of `BenchmarkEveryLoadAtOnce`, on three cores that other tests shared for part of the time.

| Ceiling | Peak | Writes refused | OTLP reports refused | Read |
| --- | --- | --- | --- | --- |
| None | 401 MB | 4 of 488 | 93 of 121 | 1,528 MB |
| 160 MiB | 270 MB | 142 of 478 | 120 of 122 | 275 MB |
| 84 MiB | 233 MB | 231 of 478 | 120 of 120 | 11 MB |

Windows over long labels took 140 MB with the lower ceiling as without, and lawful writes were refused. What a claim lets in goes on growing after it ends, as the epoch is closed, copied and rolled up,
and peers' series, StatsD and small writes ask for none. So the ceiling lost up to half of the writes and still missed 128 MB by far. To hold that figure, the protocol would have to drop data that it had confirmed.

**Tests.** `TestLargeReadsAreRefusedWhileTheSharedMemoryIsFull`, `TestLargeWritesAreRefusedWhileOthersFillTheSharedMemory`, `TestWhoGetsMemory` and `TestAWindowKeepsEachLabelsTextOnce`.
`TestEveryLoadAtOnceExhaustsNothing` and `TestWindowsOverLongLabelsExhaustNothing` are expected to fail.
