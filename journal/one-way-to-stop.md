# One way to stop

## The problem

Before the write log, whatever missed the live answer was gone, so a stop had grown many ways to get readings in before the deadline: adopters, a reserve abroad,
readings saved with the state, a notice to children, keeping its place in a scale-in, and an heir for the history. Settlement then added its own search for takers, and a fifth deadline.

With all that, the data that matters most had the weakest wait. A stop waited 22 s for a summary that one answer needed, and 1.2 s for the last copy of a month.
The settling schedules 100021 and 40149 lost writes so. A strained node did not wait for its rows at all, and real agents that came back on new disks lost their last row with exit status 0.

## What each hand-over was worth

Each was deleted in turn, and the simulator's 100 tests of stops were run.

| Deleted | What broke | Verdict |
| --- | --- | --- |
| The reserve abroad | Three tests, in which a stopped node's region is cut off. Windows have those writes after the heal. | Gone |
| Saved readings | The tests that restart a whole fleet. Its open epoch has no live answer now, but windows are exact however late it returns. The old limit was 13.5 s. | Gone |
| The notice to children | Nothing | Gone |
| The history's heir, and settlement's own search | Nothing, once the adopters' search named the takers of rows too | Gone |
| The wait of a leave for its first epoch | Nothing. The roster takes a leave by name, so no summary need carry it. | Gone |
| Keeping its place in a busy scale-in | The live answer of the nodes that *stay* | Kept |

The last was meant to go too. These are 20 fleets of 96 on overloaded hosts at 10% loss, of which about three quarters stop 50 ms after a close:

| Build | Fleets with a short answer | Worst |
| --- | --- | --- |
| Before | 0 | |
| No reserve, saved readings or notice | 0 | |
| Nor keeping its place | 11 | No answer at all |

It protects the tree and not the data, so the log is no substitute. When half stopped, no build had a short answer.
The list of who has gone stays too. Without it the last nodes of a fleet cannot tell peers that have stopped from peers behind a cut.

## The rule

A stop goes past its ordinary time only while it may have the last copy of something, and some peer may yet take it. Settlement reports one of four states, and `stop/wait.go` turns that into a time.

Seconds from the signal to the exit, in simulated fleets of 40 in three regions at 10% loss. Each cell is the median, the 90th percentile and the longest of 160 stops.

| Nodes that stop together | Before | After |
| --- | --- | --- |
| 1 | 0.50, 0.93, 1.92 | 0.49, 0.75, 2.05 |
| 4 | 0.53, 1.00, 2.31 | 0.50, 1.03, 2.24 |
| 20 | 0.75, 1.28, 1.71 | 0.65, 1.03, 1.81 |
| All | 1.80, 2.31, 2.31 | 1.84, 2.31, 2.31 |

## Strained stops

This took five tries. The figures are from a deploy of 150 labelled nodes within 45 s on three simulated cores, whose test allows a stop 6 s. Ranges are over four draws of the losses. The old stop passed in two of four.

| A strained node sends | 90th percentile | Longest |
| --- | --- | --- |
| Every row, as a calm one does (one run, with the scale-in that follows) | 3.9 s | 16 s |
| The same, and a second copy to a peer that is known to stay | 3.6 to 5.3 s | 13 to 23 s |
| Only what may be a last copy, to one peer, with a reply that is repeated | 2.5 to 3.3 s | 5 to 23 s |
| The same, ahead of the records of past figures | 2.9 to 4.6 s | 5.5 to 14 s |
| The same, to a neighbour that is known to stay, and 3.6 s at most for records | 2.1 to 3.3 s | 3.3 to 5.2 s |

The second was a wrong guess: that the time went in waiting for silent keepers. A trace of the calls showed 20 KB rows that took 0.9 s each, so more copies made it worse.
It also showed that 7% of the long requests arrived and lost their reply. A short request's retry covers that, but a long one is acknowledged piece by piece, so the sender took its taker for gone and began again elsewhere.
The longest stops were of a node that held many records. Settlement's messages had the lowest precedence, so its own writes waited behind figures that can be done without.

The fourth passed the test's own draw and was taken for done. It failed with the next change to the protocol.

## Two more waits that had no end

Any datagram from a peer that had been offered a record passed for progress. With only messages about records counted, the longest of 1,200 stops in restarts of whole fleets of 12 fell from 7.4 s to 4.2 s.

A process that wakes asks whether it has been replaced before it takes an epoch, and each further pause began that wait again. On saturated hosts a stop was put off for up to 70 s, and no write returned.
A stop now gives it 2 s, and a write 5 s, after which it is not counted. To end the wait after two renewals and confirm the write was tried first, but then both processes confirmed writes in 12 of 24 fleets with a replacement. The limit on a write is now 9 s, since 5 s declined one on the audit's busy hosts.

On real agents, whose rows had 100 KB, some stops in a restart of the whole fleet took 11 to 20 s. A taker that missed a deadline of three round trips was given up, and its shelves were sent to the next.
A peer that is known to stay now has 2.5 s, and a late taker is asked what it lacks. The simulated rows had been too small to show it.

## Cost

`protocol/stop` went from 1,811 lines to 1,443. On the starved day, with seeds 771201 to 771205, 35 of 40 epochs were whole, both with and without series. 25870f5 had 35 and 34.

[Last copies](last-copies.md) has three losses that this rule still allowed.
