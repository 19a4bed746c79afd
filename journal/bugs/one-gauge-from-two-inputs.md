# A dropped label let one input's gauge replace another's

**Found by** a tester, on a real agent with `--drop-label pod`. StatsD set a gauge to 900 for one pod, and `peerstat record` set it to 5 for another. The answer was 5, with no flag.

Each input looked for collisions among its own series only, and in the node the last write won.

Now a batch says by which input it came, if `--drop-label` applies to its gauge. A series that two inputs set in one epoch has no reading. The node checks that where it stores the reading, so no close can come between the two.
Comparing the dropped labels themselves would be more exact, but OTLP would have to save them with its series.

**Tests.** `TestAGaugesSeriesThatTwoInputsSetHasNoReading` and `TestGaugesOfTwoInputsThatADroppedLabelMakesOneAreFlagged`.

**Cost.** Under `--drop-label`, two inputs that set the very same series of a gauge flag it too.
