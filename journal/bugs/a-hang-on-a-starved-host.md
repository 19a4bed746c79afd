# A hang on a starved host

**Found by** a second check of [the asking after a pause](a-woken-process-asks-first.md), in the simulator.

**How it showed.** A process stalled for 1.5 s, then hung for 7 s and was replaced. When it woke, both processes confirmed writes in 5 of 8 fleets, and only the older's counted.

**Cause.** To spare an overload, a process whose timers had been late twice in 10 s did not ask whether it had been replaced.

**Fix.** It is spared only the pauses of under a second, which a new process waits out before it confirms anything.

**What was not chosen.** The table has 200 fleets of twelve nodes on one core, which a spike stops for 10 s: `bench --day starved --nodes 12 --per-core 12 --cost 5ms --spike 1000 --series-per-node 1 --epoch 5s --epochs 14`.

| A starved process | Whole epochs, of 2,800 | Fleets with over three short ones |
| --- | --: | --: |
| Does not ask | 2,418 | 0 |
| Asks three peers after a pause of a second (kept) | 2,364 | 3 |
| Asks one peer | 2,379 | 1 |
| Sends nothing, and listens for its replacement's call | 2,386 | 0 |

The one peer may be down. Listening has no acknowledgement to end it, so every write would wait the full time, and a replacement calls only an address that its peers still take to be up.
To spare a host that has stalled several times leaves out the likeliest case, in which a host thrashes until it hangs.

**Cost.** The table's second row. With 10 s epochs the same fleet has as many whole epochs as before.

**What no agent can mend.** Take a process that is cut off from all its peers. In one history it has been replaced, and in another it has not, and it hears the same silence in both.
In the second its writes must count, as a node's do that is back within 5 s of the close. The replacement hears the same from a predecessor that is cut off as from one that has crashed, so it must confirm writes too. A total has one place for the name.

With epochs under 10 s a new process waits for less than a second, so a starved process that was replaced within a pause of under a second is not covered either.
To ask after those pauses too gave 10 fleets of the 200 over three short epochs.

**Tests.** `TestAHangSoonAfterAStallTakesNoEpochFromItsReplacement`. `TestAProcessThatIsCutOffTakesNoEpochFromItsReplacement` is expected to fail.

**A regression.** At first the duty to ask was fixed at the waking, when a host's first short pause had not yet shown it to be starved. A node that ran for 20 ms in every 700 then spent its time asking,
and was left out of an epoch in 35 of 60 simulated fleets. It had no readings for that epoch. Starvation is now judged when the node is about to ask: `TestSlowNodesAreCountedInEveryFleet`.
The simulator also overstated each pause, since it never told a node that it was awake, as an agent does every 200 ms. It now does so before a pause.

**A fault of the simulator.** A write that waited was tried again until the close by true time. A node whose clock was ahead then took it into the next epoch, and said so, but the checker counted it in neither. It now waits only until the close by either clock.
