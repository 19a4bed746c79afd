# The starved day's spike ends whole less often

**Found by** the comparison with e10c37fd that follows each change to the protocol: 145 whole epochs of 168, against 148.

**How it shows.** In the epoch of the spike, a few nodes lack the last version at the deadline. That was so on e10c37fd in 150 of 160 fleets, and is now in 158. Whole epochs are therefore 1,122 of 1,280, against 1,130. No figure is wrong.

**A wrong guess.** Seeds 7406 and 7411 each lost a node of the next epoch, so we blamed the [fixes for a shared queue](queues-and-narrow-links.md). None of 160 fresh seeds lost that epoch, and undoing those fixes changed nothing.

**The cause.** Whole epochs are too rare to bisect by, so we counted the fleets in which at most 3 of the 624 nodes lacked the last version.

| Build | Such fleets |
| --- | --: |
| e10c37fd | 70 of 160 |
| eb15243b | 5 of 41 |
| be0be60f | 42 of 160 |
| be0be60f without the fixes for a queue | 15 of 65 |
| be0be60f with `timelyWithin` at 3 s again | 50 of 100 |

A strained node now sends its rows until its live answer is [6.5 s late](../settling-on-busy-hosts.md), where it stopped at 3 s. In the ten seconds after the spike's close, settlement sends about 520 KB where it sent 110. Those are the first copies of the epoch's writes.

**Why it stays.** With 3 s, those writes wait on one disk for another 30 s, just when hosts are most likely to be killed. A late answer is the lesser harm.

**Test.** `TestTheEpochOfASpikeEndsWhole` is expected to fail. `TestOverloadPasses` demands every epoch that opens after it.
