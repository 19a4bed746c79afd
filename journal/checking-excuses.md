# Checking an answer's excuses

**The problem.** Two fields let an answer lack something: a `doubt` for want of newcomers, and a window's `written_off`. The checker accepted both on the schedule's word, and a second reader planted faults that passed.

- On the bad day with 300 nodes, every answer of an epoch could be made `partial` for want of newcomers. Killed old nodes passed for those.
- After hosts had starved, or in a minute with a cut of 12 s, a healthy node's writes could be taken out of a final window and called written off.

**The choice.** An excuse must follow from what the record shows to have happened.

## Newcomers

A node is new until it has given a converged answer that counts it, and for the epoch after. One that restarts on the saved state of a node that had joined is not new. The fortieth that the product's sample may cost is allowed only among over 256 new nodes.
The planted fault is now found from epoch 4 on. In epoch 3 all 300 nodes have only just joined, so it still passes there.

## Write-offs

A node may be written off for a window only if all of these hold:

1. It has aged out by the time of the read: so many answers of a majority have lacked it, with none between that all counted it. Or it was ephemeral, and its name has passed to another disk.
2. It has not delivered the window. The simulator records each row of a process that another machine stores.
3. On a sound fleet, the window begins before it has aged out.

A final window must count an ephemeral node that took awaited writes away with it, and one that had vanished and not yet aged out.

| Rule | Seeds of `settling-ageing` | Final windows in which only one count passes |
| --- | --- | --- |
| By the schedule alone | 1 to 150 | 35% |
| With ageing from the answers, and delivery on a sound fleet | 1 to 150 | 42% |
| With the stored rows too, and the end of a write-off | 1 to 60 | 74% |

In the rest a range passes. The cases that we looked at were minutes after a node's last write, where the count depends on the very epoch in which it aged out. Each node in the range has aged out or been replaced.

**Wrong guesses.** Ageing by name alone failed 22 of 111 schedules: a name that returns on an empty disk is counted again, while its first disk ages by the clock. And a successor on the same machine writes its predecessor off at once.

No write-off of the product's broke these rules in 300 schedules.

Tests: `check.TestOnlyNewNodesExcuseAnAnswerThatLacksNewcomers`, `check.TestAWriteOffExcusesNoNodeThatWasInReach`, `check.TestANodeIsWrittenOffInJustTheMinutesThatItOwes` and `check.TestAReplacedNodeIsWrittenOffInJustTheMinuteThatItDidNotDeliver`.
