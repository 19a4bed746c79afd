# CI's checks side by side

**Problem.** `.ci/run` took 26 minutes on 32 cores, and the aim is 12. It built and packaged, then ran the real agents, which mostly wait, and only then began the simulations.
They could not simply overlap, since work that computes slows real agents even at the lowest priority.

## Where the time goes

These are from the second run below, on 32 virtual cores with an empty build cache and no tools installed. The checkout had no history, so the tests with earlier releases were skipped.

| Work | CPU, s |
| --- | --- |
| Simulations | About 12,000 |
| Compiling, tools, linters and packages | 2,500 |
| Tests with real agents | 2,000 |
| Other packages, and the race detector | 1,100 |

That is nine minutes of every core, so 12 minutes leaves little room. We had guessed 8,000 s for the simulations, from calm cores. One test took 286 s of CPU there, and 388 s on a full machine.

## What was tried

| Run | Layout | Result |
| --- | --- | --- |
| 1 | 20 cores compute, 8 have real agents, and 4 the tests of peak memory | Given up at 900 s, with simulations still running. The 12 other cores were idle for about three quarters of it. |
| 2 | The audit has 3 cores, peak memory 3, and other agents 6. Simulations take each set that falls free. Compilers and simulations have `GOGC=400`. | All but `lab/faults` ended by 641 s, and the cores were idle from about 700 s. One test was still running at 835 s. |

Go starts parallel subtests after all parallel tests, so a long subtest begins last. `TestAPositionOutlastsALongAbsence` has one that simulates three days, and was not among those that had ended. It needs over 390 s of one calm core, so no run can be much shorter than ten minutes while it stays so long. It now begins first, in a process with the other long tests. No whole run has been timed since.

| Change | Gain by itself |
| --- | --- |
| `GOGC=400` | 7% of the CPU of three simulations, for 2.4 times their memory. The whole run used at most 31 GB. |
| The audit plays three plans at once, on its own cores | 536 s became 325 s. |
| Simulations in `alert` and `promquery` leave the agents' cores, and four such packages run at once, not two | Those packages' 465 s became 246 s. |
| `TestMemoryIsFlatUnderChurn` has its own process | It cannot be parallel, and held up all of `lab/faults` for its five minutes. |

**Not tried.** Simulations at idle priority on every core would waste the least, but would share caches with agents that keep time. Go's cache of test results does not last between runs on a new machine.
The profile of the simulations has no hot spot, so the next gain must come from smaller simulations.

## Real agents take turns

Six sequences of tests began on the agents' six cores within a minute, and saturated them. Two tests failed there by chance, so now only the upgrades run beside another package. The short fleets and Kubernetes have the cores that the tests of memory and the audit leave.
With four packages on two cores, the demo's relay was up to 356 ms late and its test of a cut failed. So the packages that judge deadlines run one at a time.

`TestTheCollectorsDefaultBatchIsCounted` once counted 0 of 8,192. Twelve copies on two cores failed 4 times in 36, and on one core 12 of 12. The agent had epochs of 1 s, and had not added up so many series by the deadline.
Its answer said `not converged`, and in all twelve a window had every point about 30 s later. The test now has the default epoch. It and three others also each linked the Collector on those cores.

Beside five other sequences, `TestLabelledSeriesAreReadOnAnyNode` failed in two runs of three, each time on a labelled answer that was short and said so.
It has 3,000 series in epochs of 1 s. With four of its fleets on two cores it failed 2 runs of 32, and ac96335f 4 of 32. With three fleets it failed 2 of 18, and ac96335f none. With four cores to itself it passed 10 of 10.
Budgets for repair and reads that rise as epochs get shorter changed nothing.
