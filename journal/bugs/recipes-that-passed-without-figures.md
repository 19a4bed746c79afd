# Recipes that passed without figures, or failed with them

**Found by** testers who ran the manual's recipes on real agents.

| How it showed | The cause | The fix |
| --- | --- | --- |
| The canary gate passed a 900 ms canary when the agent was down or the token was missing. The error ratio exited with 0 too. | The pipe drops `peerstat`'s status, and jq 1.6 succeeds on empty input. | Both read with `jq -n input`, which fails then. The ratio also demands a converged answer. `pipefail` is not in every `sh`. |
| The KEDA trigger got 401. | An agent that serves other hosts has tokens, and the trigger sent none. | It has `authModes`. |
| It got 503 from a healthy fleet whose service ran on some nodes, or was idle. | A safe read demands a coverage of 90% by default. | It sets `min_coverage=0`, and ends in `or vector(0)`. The default stays. |
| `answer --safe --min-coverage 0` demanded 90%. | The client took 0 for unset. | The command sends `client.AnyCoverage`. |

The recipes had been tested only with a running agent, no tokens, and writers on every node.

**Tests.** `examples.TestScriptsFailUnlessTheyAreGivenFigures` and `examples.TestAServiceOnOneNodeOfThreeIsScaledAndReadSafely` take the code from the page.

**Cost.** The error ratio gives no figure for a partial window. The autoscaler's recipe cannot tell dead writers from idle ones, and says so.
