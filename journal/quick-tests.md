# Quick tests

**Problem.** `go test ./...` took over an hour of CPU, so the README's second command was of no use on a laptop.

## Where the time went

Each simulated test was run alone in a process, on a busy machine of 32 cores.

| `lab/faults`, 464 tests | Tests | CPU |
| --- | --- | --- |
| Up to 1 s | 178 | 68 s |
| Up to 2 s | 237 | 152 s |
| Up to 5 s | 318 | 417 s |
| Up to 10 s | 375 | 822 s |
| All | 464 | 3,852 s |

The other simulated and pure tests took 1,260 s, of which 556 s were in `lab/bench`. Packages with real agents mostly wait: the audit took 283 s, `cmd/peerstat` 262 s and `endtoend` 218 s.

Four cores have 1,200 s in five minutes, and compiling takes a part of that. So the line is at 2 s in `lab/faults`, 4 s in other simulations, and about 20 s of waiting.
Some costlier tests stay quick so that each main promise has one, such as the first 15 random schedules.

With an empty build cache, the quick tests took 4:55 and 4:40 on four cores of that machine, while the other cores were busy. With settlement added they took 5:11, on a machine that was five times overloaded. The lines were then halved for most tests that no promise names, which gave 4:51 on that machine, with 889 s of CPU.

## The switch

| Option | Verdict |
| --- | --- |
| `-short` | It is off by default, so a newcomer who types `go test ./...` still gets the hour. |
| A build tag | Most files have tests of both kinds and share helpers. Code behind a tag is not compiled or linted by default. |
| A variable, read by `testtool.Long` | Chosen. The second process of a known issue's test inherits it. |

The variable alone was a trap: `go test -run NAME` on a long test printed `ok` and ran nothing. So `-run` turns the long tests on too.

## CI

`.ci/run` did one thing at a time, though its tests of real agents leave most cores idle. On eight cores or more it now runs lints and builds beside them at low priority, and starts the slowest packages first. With the simulations beside them too, a run took 744 s on 32 shared cores, against 910 s, but an agent's peak of memory rises when it is slowed. So the simulations run beside the race detector.
`lab/bench` keeps its normal priority. It allows a run three minutes of real time, and one run exceeded that at idle priority on a full machine.

## One launcher

The lab, the audit and two harnesses each built an agent's flags, started it and ended it, and three read its ports from its log. They now share `lab/launch`.
Running the audit and the harnesses on `lab/fleet` was rejected without a trial. That package imports the agent's own code, which the audit must not, and puts a relay before every agent, which the tests of sockets and flags must not have.
So the launcher knows only the command line and the log, and each user keeps its own clients and faults.
