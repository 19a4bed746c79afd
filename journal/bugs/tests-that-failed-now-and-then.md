# Tests that failed now and then

**Found by** the review of 78fb152, which ran the tests with real agents beside the simulations. The dashboard's are in [back-undone-by-a-reply](back-undone-by-a-reply.md).

| Test | Cause | Fix |
| --- | --- | --- |
| `TestShortAudit/growth_lost_after_a_restart` | If a stopped process exited after the next epoch had opened, the audit ceased to demand that node's growth for good, and so missed the planted loss. | A restart across an opening is no excuse. The audit also demands that nothing is missing in the end. |
| Several with a few real agents | The agents ran under `nice`, and starved beside browsers and simulations. | Only fleets of over 50 are niced, since only those can hold the relay up. |
| `TestAReloadFailsOnABadFileAndNeverEndsTheAgent` | SIGHUP could come before the program had run any code of its own. | The test waits for the first of it. The unit restarts a process that ends so. |
| Those that restart an agent on its address | Another test could be given the port meanwhile, and the agent then never started. | They take ports from below the kernel's range. |
| Those with Prometheus | Another test could take the port that was freed for it. | Prometheus picks its own. |
| `TestAStarvedNodeIsFound` | It pauses a node 20 ms after a close. On a busy host the node had yet to speak, and so was listed as a silent child an epoch earlier, as the manual says. | The test takes that epoch too, if it did not count the node. |
| One that calls an agent which has left | Another test's agent was given its port, and answered. | That port is from below the kernel's range. |
| `TestAGraphWarnsInsideACutAndIsExactOnceThatHasHealed` | It booked writes whose receipts said `counted: false`. [The figures showed which](writes-that-were-never-confirmed.md). | It books a node's writes from its first counted one on. |
| Three faults that `TestShortAudit` plants in a histogram | An export's reply came near a close, so the judge could not tell that epoch's histogram and skipped it. Pausing one agent for 1.1 s reproduces that. | They are planted in the first epoch with no such export. |

No limit, seed or assertion was loosened, and the agent is unchanged.

## On a host with three times more work than cores

These failed once each, and were not traced. `TestBatchesOfExponentialHistogramsExhaustNothing` peaked at 133 MB for 128, where six runs on a calmer host gave 105 to 111.
`TestAPageOpenedInsideACut` had no answer for the cut's own epoch. In `TestSettlingAuditOfStops` one exit took 3.7 s for 3.

## The index of rows was underestimated

`TestMemoryIsFlatUnderChurn` saw 11% of growth in one run, for a limit of 10%, and passed in the next. It leaves out the index of rows, by the node's own estimate.
That took a shelf for 96 bytes. One has 168, and is allocated 176, and each new name may add one. The estimate now says so. We did not find why the runs differ.

## A pause that began late

`TestWhatAPausedAgentMissedIsNotCountedLater` found 8 of its 10 datagrams late, once, at a load near 100. The agent said that it had not run for 2.8 s of the 3.
SIGSTOP stops no thread until one of them has taken it, so the likely cause is that the agent still read the first two. Four tests now wait until the process has stopped.
