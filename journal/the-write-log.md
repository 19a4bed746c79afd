# The write log

## The problem

At 25870f5 a confirmed write lived only in memory until its epoch closed. `kill -9` lost the open epoch, a client could not repeat a write that got no reply, and a restarted
follower began at the end of its log: in one trial with nginx on 30 nodes that lost 6,737 of 54,000 lines which were still on disk.

Settlement needs one thing of a process: a row for each minute, whose copies can be ordered by a weight. The log has to make that row outlast the process.

## A library?

The log must run in the simulator, so it can start no goroutine and must take a folder as an interface. The node appends under its mutex, so an append may not touch the disk.
`go run -C lab/study ./logs` appends 80 bytes every 50 µs for 3 s, and syncs twice a second. These are the ranges of three runs on a busy virtual machine with ext4.

| Design | p50 | p99 | Why not |
| --- | --- | --- | --- |
| A bare `write` | 0.7 to 1.1 µs | 7 to 11 µs | The floor. A hung disk would hold the receipt for ever. |
| tidwall/wal 1.2.1, `NoSync` | 0.9 to 1.1 µs | 8 to 10 µs | It calls `os` itself, so no power cut can be simulated. `Write` waits while `Sync` runs. |
| hashicorp/raft-wal 0.4.0 | 63 to 76 µs | 4.0 to 4.1 ms | It syncs every append, runs a goroutine, and brings raft and bbolt. |
| pebble 2.1.7's `record` | not timed | | Its writer runs a goroutine. A program with only that is 15 MB, from 22 modules. |
| Ours, flushed by the caller | 1.8 to 2.0 µs | 10 to 11 µs | As the bare write. |
| **Ours, flushed by a goroutine** | 5.0 to 6.0 µs | 18 to 20 µs | Shipped. |

What a library would have saved is the framing, which is 30 lines. The rest is particular to us: streams that are trimmed one by one, and tickets that tell a receipt what the disk did.
The hand-off to a goroutine is 3 to 4 µs, and is the price of a receipt that can give up on a hung disk. Memory-mapping would avoid it, but a page fault on a hung disk cannot be given up on either.

On a real agent a small write's median wait went from 39-45 to 50-55 µs, and its CPU by a quarter. A request of 1,000 writes is within the noise, and StatsD costs 3 to 12% more.
The entry is encoded before the mutex is taken, so the node only copies bytes. Against 25870f5, a lone small write waited 50 to 55 µs in place of 39 to 45. On 16 connections each took 39 µs of CPU in place of 29 to 32, and large requests and StatsD took up to 12% more.

## Rows from the live readings, or from the log?

Rows could be computed from the log alone, by a second `Readings`. That is the simpler contract, but it adds every write up twice. So a row takes the summary that the close has frozen anyway,
and the log is read only after a crash. For that, a flight's readings had to become exactly the confirmed writes. They used to take the writes of an epoch that was sat out too, which clients are told to send again.

Raw entries cannot be kept until a peer takes them: a flood is megabytes a second, and a cut may last days. So each close replaced the row's snapshot, and deleted that epoch's entries. A calm close now [appends a checkpoint](the-disk-at-the-close.md).

## Weights

A row rebuilt after a crash competes with copies that its process sent. The heavier must be the one with more, and three things would have broken that.

- **Counting the entries that are found.** After a full disk the log has holes, so a rebuilt row could be lighter than a copy which lacks its last writes. Entries are numbered instead, and a row weighs its last number.
- **A power cut may keep a later file and lose an earlier one's tail.** The rebuilt row is then heavier than the keepers' copy, and lacks writes that they have. So a row leaves only once its entries are synced, or after a second.
  `own.TestRandomFaultsLoseNoLoggedWriteAndDoubleNone` gives each write its own power of three, and reads from the total how often each was counted. Without that wait it loses a write in its 76th schedule.
- **A key that is used twice.** A finished row is forgotten, so a late write or a clock that goes back would start it again from nothing. Those get a made-up boot.

## Where a follower keeps its place

The first plan was a file beside the follower, advanced once a write is synced. That needs a writable home, 20 syncs a second, and a way to cut the same request again after a kill.
Instead each request carries the position, and the agent logs it in the same entry as the lines. No order of kills can part the two, and nothing waits for a sync.
After a power cut of the agent alone, the follower asks where it is and reads those lines again.

The cost is that the agent's position can be stale. A copied folder is known by its files' birth times, and a full disk removes the table of feeders, so both give no position.
A snapshot of the whole disk has neither sign. The plan for that was to have rows carry each feeder's number. But no row needs to change: the log is behind if keepers have any row of the node from after its end.
So a process that finds a position asks them once, unless the restart was too quick for a whole minute to lie between. A retry that such a log does not know is taken, and flagged.
That was too little, and [rows now carry the numbers](retries-on-another-disk.md).

Only the highest number of a feeder would have been enough for the follower. But then 3 before 2 calls 2 a duplicate, and confirms a write that is lost. Runs of numbers are kept instead.

## OTLP

Logging the hashes of deltas was meant to be all. It would have made things worse: a report of 60 s waits for six epochs, so a crash loses most of it, and the retry that used to bring it back is now a repeat.
So each write's memo also has what its series still have waiting, and a successor settles that. A memo is believed only if no later one can be missing, which a gap in their numbers shows.

That left cumulative sums, the SDKs' default. The first report after a crash was only a base, so 11 kills lost 9,000 of 15,000 from a sender that reported every 13 s. Memos now have each total too.
The successor does not put those into its table, whose rules for resets and workers assume an unbroken run. It only settles the difference to a series' first report, and the live path is as it was.

With batches of 8,192 histograms and two agents to a core, the peak went from 115-118 MB to 143-150, past the 128 that a test allows. A memo was 4.5 MB, mostly labels, and the log held several copies.
Compressing large memos as they are encoded gave 126-129. Recording histograms every 2 MB and not 4, with fewer allocations in the codec, gave 121-124.

## On real agents

Three agents ran for 150 s with a log of 2,000 lines a second and an OTLP sender that repeated every report. About every 2.5 s the follower or its agent was killed, stopped or paused, or the log was rotated and perhaps compressed.
Five of six runs ended with exact windows. The sixth lacked 20 of 293,060 lines and said so: their file had been the log for 12 ms, between two looks, and was compressed at once. OTLP was exact in all six.

A backlog of 4,320 dated minutes takes 22 s and 54 MB, and holds up another client's `sync=true` for at most 0.19 s.

## Left as it is

A StatsD line that waited in the socket while its agent was paused is still refused as late, though its arrival time is known. Scraped growth in an epoch that is sat out does not settle, since two processes of one name may scrape the same page.
