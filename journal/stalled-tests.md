# Tests that bear a stall

**Problem.** `go test ./...` failed in a fresh clone on a busy machine. A test slept until an epoch of one second opened, named it in a write, and got 409.
With the test's process paused for 1.1 s every 13 s, five tests of `cmd/peerstat` and one of `endtoend` failed. `.ci/paused` makes those pauses.

| Option | Verdict |
| --- | --- |
| Take the epoch from the receipt | Used where one write is enough. Most tests need several nodes' writes in one epoch. |
| Longer epochs everywhere | Not tried. The tests mostly wait for epochs, so they would take twice as long, and a longer stall would fail them again. Two tests that need eleven epochs in a row have 2 s. |
| Run a failed test again | No: it hides faults that come now and then. |
| Repeat a step that ended after its epoch | Chosen, as `testtool.InEpochs`. A 409 is taken only if the test's own clock says that the epoch is over. |
| Begin again with new agents | Chosen, as `testtool.Timed`, for steps such as SIGTERM. The test looks at its clock before any result. The eighth attempt is judged even if it is late. |
| Move tests of exact instants into the simulator | Not done. Those that are left test signals, sockets and the commands' output, which it lacks. |

A repeated step would excuse an agent that is slow to take a write. So the tests that a flood, a stalled watcher or a bad disk delays nothing fail on a late step, unless the test's own process was stalled.

The first runs under pauses found two more kinds. Where the test is the network's relay or a scraped page, its stall is an outage that it did not script. And a writer that stalls in the middle of a pipe's block does hold lines back, as the command then says.

## Results

Both packages ran at once on four cores. After the last change, their quick tests passed under pauses in three runs of three, of about 125 s each.
Three tests failed once each, and are not mended:

- `TestWhatFallsSilentAcrossARestartIsMissed`, when the whole machine stood still for 6 s.
- `TestLabelledSeriesAreReadOnAnyNode` and `TestWhereLargeDatagramsVanishTotalsAreWholeAndTheCauseIsNamed`, with five suites on those cores. They then passed 10 and 18 runs under pauses. We did not find the cause.

## Limits on costs

`TestBatchesOfExponentialHistogramsExhaustNothing` limited the agent's CPU to 32 s, and its peak to 128 MB. These are its delta batches on two cores:

| | CPU, s | Allocated, GB | Peak, MB |
| --- | --- | --- | --- |
| No busy loops | 19 | 4.4 | 103 |
| Beside five busy loops | 15 to 26 | 6.8 to 7.4 | 102 to 110 |
| The same, with `GOMAXPROCS=1` | 25 to 26 | | 102 to 104 |

We expected the bytes allocated to be free of the load, and they were not: a slow agent is retried and polled for longer. So CPU is now a benchmark's figure, and the peak is still tested.
One thread hardly changed the peak, and doubled the test's time.

`known.Race` only logged, so its three tests could never fail. Two floods now have the manual's ceiling of 400 MB, and took 201 and 204. An idle agent has a limit on its private memory, which the kernel's cache does not change.

## Still by chance

- `TestWindowsOverNewSeriesExhaustNothing` has [a thin margin at some times of day](bugs/memory-of-large-rows.md).
- `TestWindowsOutliveADeployAndAScaleInOnBusyHosts` gives the same result in every run of one commit. It failed with one of six values of `-luck`, on a stop of over 8 s. That is [the agent's fault](bugs/slow-stops-on-busy-hosts.md), so the test stands.
- The audit demands answers on time from hosts that its plan calls healthy. It failed on four cores that three other suites shared. It no longer judges planted faults while other plans play, and a failure says how late its own proxy ran.
