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

**Tests.** `TestLargeReadsAreRefusedWhileTheSharedMemoryIsFull`, `TestLargeWritesAreRefusedWhileOthersFillTheSharedMemory`, `TestWhoGetsMemory` and `TestAWindowKeepsEachLabelsTextOnce`.
`TestEveryLoadAtOnceExhaustsNothing` and `TestWindowsOverLongLabelsExhaustNothing` are expected to fail.
