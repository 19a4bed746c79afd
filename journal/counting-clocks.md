# Counting the clocks

## The problem

A clock that creeps stays in every total until datagrams stop passing at 0.75 s, so [being counted](timekeeper.md) proves nothing about it.
A node that heard a peer disagree [surveyed](bugs/a-clock-that-crept.md) up to 48 others, and gave way to a sure lead, or to a likely one if it had seen its own clock move.
But a node knows about 30 of a large region and few abroad. No sample of those tells 54 of 120 from 66, so near half the crept clocks were counted for good.

## The rule

The fleet already adds up something from every node in each epoch, so it can add up clocks.

1. A total carries its giver's offset from the maker. The receiver adds its own from the giver, which the acknowledgement of its offer has just measured.
2. The node puts that into its next summary, plus what it has since seen its clock move. Parts count their nodes by offset, in units of 50 ms.
3. That total gives the median. A node over 0.5 s from it is vouched for no more, and the ordinary poll does the rest.

The reference is made afresh by each total, so no error builds up, and it does not matter whether the maker's clock is right.

## What was tried

In the simulator, at 10% loss, some clocks moved by 0.66 s: in three steps that an agent sees, or by 4.5 ms an epoch, which it takes for NTP's usual work.
Each cell is of eight fleets, half ahead and half behind. It says in how many just the larger side came to be counted within twelve epochs, and how many epochs after the last move.

| Clocks that moved | Surveys of 48 | Surveys of 192 | Count of seen moves | Count of offsets from the giver | **Count of offsets from the maker** |
| --- | --- | --- | --- | --- | --- |
| A region, 22 of 48 | 8, after 2-4 | 8, after 3-6 | 8, after 1-2 | 0 | 8, after 1-2 |
| The same, unseen | 0 | 0 | 0 | 0 | 8, already |
| 39 of 120, scattered | 8, after 4-7 | 8, after 6-10 | 8, after 1 | 5, after 6-10 | 8, after 1 |
| 54 of 120, scattered | 0 | 0 | 8, after 1-2 | 3, after 8-10 | 8, after 1-2 |
| 66 of 120, scattered | 0 | 0 | 8, after 2-3 | 3, after 6-12 | 8, after 2-3 |
| 27 of 60, scattered, unseen | 0 | 0 | 0 | 6, already | 8, already |
| 180 of 400, scattered | 0 | 0 | 8, after 2-3 | 0 | 8, after 2-3 |
| Fleets of 56 in which a node of the larger side blamed its clock | 4 | 2 | 0 | 27 | 0 |

Each loser is one changed line.

- **Longer surveys** (`surveyPolls` of 48) run out of contacts, and only take longer.
- **Counting what each clock was seen to move** (`noteClocks` keeps its own offset) needs nothing from the engine. It shows what the count gains by itself, and misses a bad oscillator.
- **Counting offsets from the giver** (news carries no offset) needs no field in the news. But most nodes share their parent's clock, and so report 0.

## Clocks that run away

A count takes an epoch, and chrony can move a clock by 0.83 s in that time. A node that sees its clock move therefore still polls, and [borrows its peers' time](bugs/clocks-that-ran-ahead.md#delivering-the-writes).
The usual poll is enough now, since the movers drop their own vouching at 0.5 s from the median. Clocks ran off by 2.5 s at eight rates, in 80 fleets for each row.

| Clocks that ran off | Fleets that lost confirmed writes, with surveys | With the count |
| --- | --- | --- |
| One of 3, three of 40, or one region of three | 0 | 0 |
| A region, 22 of 48, in 32 fleets | 0 | 0 |
| All of 6 | 0, and 104 of 697,824 writes refused | 0, and 4 refused |
| Two regions of three, with writes to all | 69, and 84,455 writes in all | 54, and 104,089 writes |

The last row is of answers. At 20 ms a second it fell from 12 fleets of 20 to 1, but at 40 ms or more the sides are out of earshot by the time a total has counted them. Those fleets lose more writes than before, for a reason that was not found.
The write log has since made that a matter of time, as in any cut: two minutes after either side's clocks were set, windows had each confirmed write once in all of 12 fleets.
To keep them in the answers too, every node would have to go by a fleet's time that is steered to the median, and so would its feeders. That was not built.

## What failed

- The first version forgot a poll's replies as soon as they were in. Writes were then confirmed up to 0.7 s outside their epoch. A moving clock now stays in doubt until the next total.
- Clocks that all moved together had relied on a stale flag: each still told the others that it was vouched for, just after it had left its anchor. With a true flag they refused 12,295 writes. A peer that moves along with a clock now speaks for it in advance.
- A flag in the summary's head would have made 25870f5 refuse the saved history after a rollback. The counts follow the summary instead, where it ignores them.

## On real agents

Agents were built with a drift added to their readings of the clocks, and 48 ran on loopback on a busy machine, with a write to each about every second. No machine's clock was moved.

| 22 clocks of 48 | With surveys | With the count |
| --- | --- | --- |
| A region, to 0.66 s ahead at 10 ms a second, unseen | All 48 counted to the end | 26 counted, and none of 7,100 confirmed writes lost |
| Scattered, to 0.66 s behind, unseen | All 48 counted to the end | 26 counted, and none of 5,334 lost |
| A region, to 2.5 s ahead at 83 ms a second | 26 counted, and 19 of 4,848 lost | 26 counted, and 1 of 4,654 lost |

In the last row the machine was so busy that the writers got through an eighth, or three fifths, of their writes in the epoch of the loss. Its cause was not found. Three more such fleets with the count, whose writers kept up, lost none of 7,048.

## Cost

Offsets under 125 ms count as none, and neither field is then sent. On the ordinary day and the real one, whose clocks are up to 50 ms off, 1,000 nodes sent the same 2.34 and 9.12 KB each as before.
A summary takes 2 bytes, and 2 to 4 for each offset that any of its nodes has. On the starved day, five seeds had 7 of 8 epochs whole, as with 25870f5, both with and without series.
