# Splitting the node

**The problem.** At 25870f5 one type, `Node`, had 293 methods in 36 files, and any of them could write any field. The coupling was real, and not only possible:

- The judge of clocks read the size of the last majority from the hand-over's struct, and the code for answers wrote it there.
- The code for clones wrote the calendar's first epoch in three places, and indexed its flights.
- The code for stops read drafts, flights, lanes and the ledger.
- Load was measured in `link` and in `node`, and copied into `recall`. Two different verdicts were both called "starved".

**The choice.** Each job is now a package that owns its fields, states its contract, and lists what it needs of the node in a `Host`. None imports `node`, so the compiler keeps the boundary.

| Package | Files | Lines | Methods of its main type | What it may change in the node |
| --- | --- | --- | --- | --- |
| `node` before | 36 | 6,169 | 293 | |
| `node` after | 22 | 3,355 | 161 | |
| `load` | 3 | 333 | 24 | Nothing |
| `timekeeper` | 8 | 982 | 47 | It sets the time, and has the node forget its readings. |
| `clone` | 5 | 560 | 34 | It sits epochs out, or spoils one. |
| `stop` | 11 | 1,773 | 87 | It sets the last epoch, freezes the readings, and adds adopted summaries. |

Tests are not counted, and `link` lost 183 lines. The sum grew by 651 lines, which are contracts, the lists in each `Host`, and their wiring. Nothing became simpler inside: the gain is that each part can now be read, and replaced, alone.

## Options

Only the chosen form was built. The others were ruled out by reading the code.

| Option | Why not |
| --- | --- |
| Smaller types inside `node`, each with a pointer to it | The count of methods falls, but every field stays in reach. |
| Machines that return a list of effects, as raft's `Ready` does | Order matters within a step. A clock that is found wrong must restart the calendar before the next verdict is read, so the behaviour would have changed and could not have been compared. |
| One verdict for load, in place of the two called "starved" | They differ on purpose. One follows timers that are 50 ms late and paces the link. The other follows pauses of 250 ms and stops work that can wait. To merge them is a change to the protocol under overload. The second is now `KeepsPausing`, and `go doc` for `load` sets all four verdicts side by side. |
| A field `Load` on each user of the meter | Every user has the link already, and the link takes the samples. It embeds the meter, so the engine did not change at all. |

The boundary of `stop` is the widest, with 15 functions and two interfaces. That is a true measure of its hand-overs, and it will narrow only as they go.

## Showing that nothing changed

A report can stay the same while datagrams differ, and `fuzz` prints little but counts. So for the comparison, `go build -overlay` added a hash to the simulator. It took the machine, the time and
each datagram with its address, each answer's status and reason, each problem, each time at which a node asked to run, and the state that it would save at its end. The hashes were added, so the order of parallel runs did not matter.

| Runs | Before and after |
| --- | --- |
| `fuzz`, 50 schedules from seed 7000 in each of its eight modes | Same reports and hashes, with the same ten failures |
| `bench` on all eight days, and on `starved` with 100 series a node | Same, but for the simulator's own time and memory |
| 147 scripted tests of clocks, clones, pauses and stops | All pass, with the same hashes |

That is 135 million events. The scripted tests were added because they aim at the rare paths that moved, which a random schedule may never take.

The code for clones of 78fb152 was deleted afterwards, as a change of its own, since it shortens their calls.

## What it found

To write `clone.Calendar`, one had to say what the open epoch is just after a step of the clock, when none is in flight. The old code had no answer, and [panicked](bugs/a-clone-that-woke-to-a-step.md).

## Wrong guesses

- That the reports of `bench` could be compared whole. Five days differed at first, in the line that gives the heap for each node. It had grown by 0.3 KB of about 123, with the move of the clocks.
- That the same output meant the same behaviour. The panic above is gone, and no compared run had reached it.
