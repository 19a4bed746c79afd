# How do minutes of megabytes settle, and fit the disk?

Three healthy agents with 240,000 series [settled no minute](bugs/large-rows-settled-no-minute.md), and [filled their history](bugs/large-minutes-filled-the-history.md) in ten.
The figures here are of three real agents, each a region, on four cores of a busy machine. A second fleet often shared those. Each figure is of one run, unless it says otherwise.

| Load | In each epoch a node writes | A minute's row |
| --- | --- | --: |
| Steady | The next sixth of 250,000 tenants, named by UUIDs | 9.3 MB |
| Uneven | A random sixth of them, a few far busier than the rest | 6.2 MB |
| Changing | 13,900 new UUIDs, which makes 250,000 a minute in the fleet | 3.1 MB |
| Distributions | Ten readings for each of 20,000 tenants | 2.5 MB |

## The trace

In five minutes of the steady load, the three sent these megabytes of rows.

| Spare copies of open minutes | Open minutes by the ties | Regions' | Groups' | The fleet's | Live answers' |
| --: | --: | --: | --: | --: | --: |
| 737 | 159 | 58 | 18 | 18 | 12 |

The guess had been a fixed rate of 1 MiB/s. But the work made the nodes strained at 34 of 56 sends, so the rate was 256 KiB/s, and a row was followed by up to 30 s of rest.
The ties carried a fifth of what was due, newest first. Spare copies, which are not paced, carried the open minute, and nothing carried the sums.

## The least

In a minute a node must send each epoch to two replicas and its region's row to two, and two thirds each of a group's row, the fleet's and six live ones.
Labels that the peer has cost nothing. A new UUID in a sorted list has 13.2 bytes of entropy. We count a byte for each value, and 20 KB to say which sixth an epoch has.

| MB sent by a node in a minute | The least | Before | Now |
| --- | --: | --: | --: |
| Steady, once peers have a whole minute | 1.8 | 77 to 90 | 3.3 |
| Uneven | 1.8 | Not run | 9 to 13 |
| Changing | 9.6 | Not run | 14 to 17 |
| Distributions | Not worked out | Not run | 15 to 22 |

The uneven load is not within twice the least. A third of its minute's labels are not in the minute before, and a patch has no older base.

## The form

These are the kilobytes of a minute's six versions together, and of the last alone, with the time to encode that.

| Form | Steady | Uneven | Changing, at 250,000 a node | Distributions | ms |
| --- | --: | --: | --: | --: | --: |
| Whole | 32,646; 9,288 | 25,006; 6,199 | 32,647; 9,288 | 11,494; 2,455 | 0 |
| Zstandard | 16,066; 4,566 | 12,939; 3,206 | 16,064; 4,566 | 8,056; 1,835 | 10 to 31 |
| With the last minute as its dictionary | 16,243; 4,618 | 13,151; 3,230 | 16,240; 4,606 | 8,430; 1,879 | 37 to 196 |
| The same at its next level | 13,217; 2,089 | 12,295; 3,162 | 16,081; 4,570 | 5,521; 1,367 | 61 to 236 |
| A patch against the last version | 4,804; 806 | 3,777; 463 | 4,805; 806 | 5,850; 1,296 | 39 to 61 |
| Against the last minute | 564; under 1 | 5,385; 1,292 | 16,059; 4,565 | 5,744; 1,453 | 14 to 82 |
| **Against both** | 601; under 1 | 2,118; 298 | 4,782; 802 | 5,408; 1,266 | 44 to 93 |

We had hoped that Zstandard's dictionaries would do, and so need no code. Its tables index too little of a base of 9 MB. To apply a patch takes 4 to 17 ms.

| Not built | Why |
| --- | --- |
| Send each epoch's page, and let replicas add it | Only a process's row has pages. Each replica would decode and encode the row at each close. |
| Chunks cut by content | A sixth of the labels, spread among the rest, leaves no chunk alike. |
| A new kind of message, or a flag on the request | A peer that has just been rolled back would drop the first, and store the second's patch as a row. An offer's body is ignored, and the peer asks for the row. |
| A higher rate for all rows | The rates were [tuned on starved hosts](settling-on-busy-hosts.md), with small rows. Those are charged as before. |

**A wrong guess.** A row that would not shrink was first sent whole. It then never became the base of its next version, so every version went whole.

## Old and new in turn

These ran the steady load, with no fault. The bytes are those of the second minute, which for the new build is still one that sends new labels.

| Run | Final after | MB sent | MB written | CPU, s | Live wait: median, worst |
| --- | --- | --: | --: | --: | --- |
| be262857 | Not in 125 s | 82 | 459 | 23 | 32, 67 ms |
| This build | 61 s | 16 | 331 | 20 | 37, 81 ms |
| be262857 | Not in 125 s | 87 | 453 | 23 | 30, 89 ms |
| This build | 65 s | 24 | 311 | 22 | 54, 73 ms |
| be262857 | Not in 125 s | 86 | 500 | 22 | 23, 97 ms |
| This build | 65 s | 20 | 265 | 20 | 35, 69 ms |

Rows of up to 64 KiB are not touched. A calm simulated fleet takes 1,269, 1,025 and 739 bytes a node and epoch with 10, 100 and 1,000 nodes.

With a kill of 15 s and then a cut of 40 s, every minute was exact by region. A minute with such a fault is final after two minutes by rule, and reads were 4 s apart.

| Seconds from a minute's end until it was read as final | Around the faults | Calm |
| --- | --- | --- |
| Uneven | 94, 121, 125 | 64 to 75 |
| Changing | 93, 122, 124 | 61 to 65 |
| Distributions | 122, 121, 123 | |

A fleet of 40,000 series went from be262857 to this build node by node, back, and forward again. Every minute was exact.

## On busy hosts

For nine minutes of the uneven run, builds and a second fleet filled the cores. Its minutes took up to 454 s, though all became exact. [The link had cut its rate](bugs/large-rows-crawled-on-busy-hosts.md).
Two fleets then ran side by side, each on two cores beside a busy loop. Both offered a row again before resending it.

| | A patch of over 500 KB: median, p90, worst | Minutes final after | Live wait: median, worst |
| --- | --- | --- | --- |
| Rows take all delay for a queue | 2.4, 17, 125 s | 90, 135, 121 s | 54, 258 ms |
| **Large ones allow for the node's lateness** | 2.1, 7.4, 18 s | 73, 122, 121 s | 55, 280 ms |

## On disk

A node of such a fleet holds about twelve rows of each minute: three processes', three regions', the sums between, the fleet's and the live answers. An hour of the steady load is 7 GB.

| Option | Outcome |
| --- | --- |
| Drop the sums that are only caches, and evict minutes behind their subtotals | Not built. Seven streams of 16 rows still take 1.2 GB. |
| Store every large row as a patch | Not built. A rollback would hide rows that be262857 has room for. |
| **Pack minutes once recent ones would be evicted** | One node's gigabyte of the uneven load became 56 MB, and grew by 3 to 7 MB a calm minute. |
| **Spacers between large rows** | The steady load's writes fell from 660 to 330 MB a minute. |

| MB written by a node in a minute | Steady | Uneven | Changing |
| --- | --: | --: | --: |
| Before | 450 to 660 | | |
| While all fits | 265 to 330 | 270 to 310 | 120 to 150 |
| Once it packs | | 75 | 45 to 53 |

The least is the log's entries once, and each row's news once, which is about 15 MB. We are not within twice that.
The log writes the whole row twice at each close, as a checkpoint and a snapshot, which is 50 of the uneven load's 75. A store that has room writes what be262857 can read.

## What is left

- The changing load grew by 12 to 22 MB a minute even when packed, which is about a gigabyte an hour. So it still needs more than the default `--max-history`.
  Probably samples understate what a sum shares with its parts, since a third of them span two labels, and so too many rows become bases. Distributions were not run long enough to pack.
- Hours are not packed. At 250,000 UUIDs a node keeps about 100 MB of each, so a gigabyte should last under half a day. `history_full` says so early.
- A node that packed took about 37 s of CPU a minute, where it took 23 before. The collector was 45% of that, since each buffer of 6 MB is more than the heap's room. A cache of bases was added afterwards, and not timed by itself.
- A sum of one part is decoded and encoded at each of four levels, which takes 0.4 to 1.6 s each.
- Windows on hosts that stay saturated can still be unreadable. Those rows are small, so nothing here bears on it.
