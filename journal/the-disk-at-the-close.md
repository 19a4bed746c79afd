# The disk at the close

On the [dense day](dense-days.md#with-the-roster-the-log-and-settlement), agents with a log and settlement waited longer than 25870f5's, and took about twice the CPU.
This traces that on one machine. A checkpoint in place of the snapshot has won back the wait there, but not the CPU.

## What was measured

600 agents ran the day's driver on six cores, over loopback with no loss. Each had one write an epoch and one watcher. Both programs were built without cgo.
Each column is one run, on a machine that other work shared. CPU is that of one agent in a calm epoch: the whole from `schedstat`, and the parts from a minute of `perf record -e cpu-clock -g -k CLOCK_REALTIME`.

| | 25870f5 | e10c37fd | e10c37fd, `--data-dir` on tmpfs |
| --- | --- | --- | --- |
| First, calm | 0.10 to 0.15 s | **0.26 to 0.48 s** | 0.15 to 0.24 s, and 0.58 in the first epoch |
| First, 2% crashing | 0.29 to 0.46 s | **0.40 to 0.80 s** | 0.29 to 0.38 s |
| CPU | 8.3 ms | **13.1 ms** | 8.1 ms |
| Within 0.5 s of the close | 1.3 ms | **3.3 ms** | 1.9 ms |
| Collecting garbage | 0.14 ms | 0.37 ms | 0.34 ms |
| Times that a thread got a core | 109 | 225 | 129 |
| Written to disk | 10 KB | 33 KB | |

A second pair of runs, with cgo, had a calm first of 0.10 to 0.16 s against 0.40 to 0.88 s. A third pair counted system calls on those cores, for each agent and epoch:

| | All | `fsync` | `renameat` | `nanosleep` | `timerfd_settime` | `sendto` |
| --- | --: | --: | --: | --: | --: | --: |
| 25870f5 | 647 | 0.4 | 0.2 | 26 | 68 | 9 |
| e10c37fd, with `--profiles` | 868 | 8.2 | 1.4 | 87 | 79 | 19 |

## The cause

With 100 agents to a core, each millisecond that all of them spend at the close is 0.1 s of waiting, which fits all three columns.

Half of the 2 ms that was added is the row's snapshot. At every close the log makes a file, syncs it, renames it, syncs the folder and deletes the epoch's entries.
Calls that block also keep Go's monitor thread looking in, for another 0.2 ms. Making the row takes 0.06 ms.

Two guesses were wrong. Settlement's own turns take 0.01 ms of the first second. And a start, at 13 to 23 ms of CPU against 11 to 15, adds about 0.1 ms an agent when 2% restart.
The packages' initializers, PromQL's among them, grew only from 3.3 to 3.9 ms.

A third of the time in the file system is ext4's `recently_deleted`, which looks for an inode on a disk with no journal. Other disks may cost less.

## Against the first release

`peerstat-lab bench --on processes --day bad --nodes 1000 --epochs 4` ran alternately on 32 cores that did nothing else, with seeds 41001 to 41003. That is 31 agents to a core.

| | 49d829f | e10c37fd |
| --- | --- | --- |
| Wait, slowest 1% | 0.87, 0.59, 0.69 s | **0.96, 0.81, 0.97 s** |
| Wait, median | 0.56, 0.45, 0.48 s | 0.49, 0.48, 0.45 s |
| First | not printed | 0.59, 0.81, 0.57 s |
| Host busy just after a close | 19 to 24% | 34 to 35% |
| Datagrams | 41 to 45 | 62 to 63 |

So the target of being ahead of 49d829f is missed.

## A checkpoint in place of the snapshot

A calm close now appends the row so far to the file that has its entries, and the next ordinary sync takes it. The file goes when the row does, so a minute makes one file in place of twelve.
The table of feeders and the memos are written only before entries are removed, which is once a minute. Since the entries stay, either they or the checkpoint [outlast damage](bugs/retries-after-a-damaged-log.md) to the other.

A close still writes a snapshot if the row has over 1 MiB of entries, an earlier row is untaken, the disk has failed, or the node is stopping. So a flood or a long cut takes no more room than before, and an overloaded node, whose rows wait, gains nothing.

Only putting the snapshot off is simpler, but a crash would then mark the epoch before it `incomplete` too.

The same bench ran alternately on 32 idle cores, with seeds 61001 to 61003. 446ff4db has other changes too, so not all of the gain need be the checkpoint's.

| | 25870f5 | 446ff4db |
| --- | --- | --- |
| First | 1.07, 0.88, 0.75 s | 0.75, 0.60, 0.66 s |
| First, median | 0.48, 0.48, 0.47 s | **0.53**, 0.41, 0.39 s |
| Host busy just after a close | 21 to 24% | **29%** |
| CPU, % of a core | 0.17 to 0.19 | **0.23 to 0.24** |

## Where the rest goes

100 agents of each version ran that day side by side under `perf`, on three cores that other work shared. An agent took 33 ms an epoch against 22, and 7.2 ms against 5.5 in the first second.

| Added in an epoch | ms |
| --- | --: |
| The keepers' journal of rows, and its syncs | 1.4 |
| The write log's syncs, half of them in the first second | 1.0 |
| Settlement's turns and messages | 1.3 |
| Go's monitor thread, which calls that block wake | 0.8 |
| Go's scheduler | 1.0 |

No other part stands out. The rest is spread over more datagrams and wakes, each of which steps every part of the node with cold caches.

## Two tries that are not in the product

**The checkpoint's sync waits half an epoch,** unless a write's sync takes it sooner. As things are, it comes half a second after the close. The checkpoint is still written at once, so a crash loses nothing by that.
After a power cut in those seconds the row is rebuilt from its synced entries, and is `incomplete` only if no peer has it. An agent that is written to all the time syncs twice a second anyway, and gains nothing.

**Fewer wakes to note that the process runs.** Five a second looked like a tenth of the profile, so any other call set that timer back. It gained nothing, and was dropped.

| Seeds 62001 to 62003 | Before | The later sync | Both |
| --- | --- | --- | --- |
| Host busy just after a close, % | 29, 31, 36 | 24, 27, 29 | 25, 28, 30 |
| CPU, % of a core | 0.22, 0.26, 0.28 | 0.20, 0.24, 0.24 | 0.21, 0.23, 0.28 |
| First, s | 0.54, 0.66, 1.21 | 0.56, 0.58, 1.25 | 0.72, 0.54, 1.56 |

With cores to spare the wait does not change. The later sync is worth having once the [known losses](../docs/known-issues.md) are mended, which come first. No dense day has run with the checkpoint.

## Idle memory

A lone agent, two minutes old, has 26.4 MB resident, of which 4.2 MB is private: 2.4 of heap and stacks, and 1.5 of the runtime's own. The other 22 MB are the program file's pages, so only a smaller program would meet the target of 25.
