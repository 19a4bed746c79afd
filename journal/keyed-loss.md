# Loss by link and time

**Problem.** A simulated datagram's fate was drawn from its sender's serial number. One more datagram redrew all that sender's later losses, and soon everyone's. So any change to what nodes send flipped tests at random, and a test with a pinned seed could stop showing its bug.

## Options

Twenty fleets of 60 nodes at 10% loss were each run twice. In the second run one node, or every node, read a breakdown by region. The table has the share of the engine's losses that still happened, on the same link and in the same tenth of a second, in the fourth epoch after the reads.

| A datagram's draw comes from | One reader | 60 readers, 600 more datagrams |
| --- | --- | --- |
| Its sender and serial number | 44% | 11%, which is chance |
| Its link, its instant, and its place in that instant | 99% | 97% |
| The same, and its kind of message | 100% | 98% |
| Its link, its millisecond, and its place in that | 100% | 99% |
| The same, and its kind of message | 100% | 99% |
| Its link, its slot of 10 ms, and its place in that | 100% | 100% |

The last was chosen. Longer slots were not measured. The place in the slot keeps losses independent: a message that is sent twice at once would otherwise lose both copies or neither.

The wrong guess was that the kind of message must be in the key, to keep new traffic apart from the old. It gains nothing, since few datagrams share a link and a slot, and those of one instant are usually bundled.

New code still disturbs a run if it draws from the node's own generator, or if its datagrams take CPU or bandwidth that is scarce.

## What one redraw found

Of about 500 simulated tests, eight failed. Two more failed from a change to stops that had just been made.

| Tests | Cause | Now |
| --- | --- | --- |
| A whole restart with stripes | [A real bug](bugs/a-parent-that-only-acknowledged.md), in 2 of 100 draws | Fixed |
| Two with labelled metrics on slow links | [A real bug](bugs/a-promise-that-was-never-kept.md) | Fixed |
| A third, with one working link | [A known issue](bugs/a-maker-with-no-way-out.md) | A run that shows its cause is excused. |
| A whole restart without the last disk | Its stops took as long as their losses decided. In 5 of 40 draws two slipped past the close, which shows [a known issue](bugs/an-answer-that-was-not-yet-final.md). | Further cases script who stops after the close. |
| The latecomer and the slow root, a known issue | It stopped showing in 100 seeds. | See below. |
| Windows through a deploy on busy hosts | It allows a stop 6 s. In 4 of 9 draws one takes longer, 10 s in the one traced, as a slow peer copies its records. That is a known issue. | It passed again with the next change to stops, and still rests on its draw. |
| A few survivors of a mass leave | It expected one node too many, in 1 of 24 draws. | It passed again with the next change to stops. |

**A seed is not a draw.** Tests that looked for a rare failure changed the seed, which also moves the tree. The latecomer's issue shows in 24 of 30 draws on its own tree, and in 6 of 10 with no loss at all. `Scenario.Luck` now redraws the network alone.

**Pinned schedules guard little.** For seven of them, the rule that each was written for was taken out.

| The rule | The old pinned draw caught it | New draws that do, of 6 | What holds it in every run |
| --- | --- | --- | --- |
| Relays take each overlapping part once | yes | 6 | The same test |
| A total of no node is no total | yes | 4 | `series.TestATotalOfNoNodeGivesNoFigures` |
| Hand-overs have a reserve of their own | yes | 4 | A new test in `link` |
| A stripe takes its headline's way out | yes | 0, beside one that fails with the rule too | A new test in `rollcall` |
| A stopping node gives no old outline | no | 2 | A new test in `rollcall` |
| Survivors are told of silent nodes | no | 1 | `TestNodesThatStopInACutFindALoneSurvivor`, in several of its fleets |
| Survivors are told of each other | no | 0 | A new test in `lab/faults`, with no loss |

Three had stopped guarding their rule before this change. For the way out we tried to script the drops of a failing run, but they made no difference: the race is decided by a few milliseconds of jitter.
Its scripted failure needed the rule in only 7 of 60 fresh fleets, so one redraw left none among the 24 that are run. A second script, in which the whole cell turns slow, needs it in 17 of 60. With the rule that one broke no promise in 60 fleets, and the first did in one, which is not traced.
