# Slow stops on busy hosts

**Found by** `TestWindowsOutliveADeployAndAScaleInOnBusyHosts` with other values of `-luck`. It is open in part.

**How it showed.** A stop took over 6 s, or no keeper answered a read, in 5 of 16 draws on 491931f3. Once stops waited for their takers' disks, and strained nodes sent each closed epoch, it was 7 of 8. The longest stop took 22 s.

| Cause | Fix |
| --- | --- |
| A megabyte of sums could queue for 15 s ahead of a hand-over or a reply. | A stop withdraws them, and replies go before rows. |
| A starved node sent eight symbols each time that it ran, far under a stop's rate. | It also sends those that are due before it will run again. |
| Readers' pages went before the successor's, which had no parity. | The successor's go first, with parity. |
| A shelf was handed over again when its taker began to stop. | The taker sees to that. |
| A root handed over layers that a holder already had. | It asks the holders. |
| Each stage of a stop gave itself more time on a busy host. | None does after 4.5 s. |
| One lost datagram sent a read to a second keeper, and a reply that was nearly there was dropped at 8 s. | A read stays with a keeper that has taken it on, for up to 13 s. |

The steps were not measured singly. Together they made about two draws in three pass. After other changes, on e44987d5, 3 of 8 did.
A root now also withdraws layers that a holder turns out to have, and gives long records to different successors, since each takes only about 80 KB a second. With that 5 of 8 pass, which is too few draws to prove a gain.

These are the settled reads that real agents answered after stops, on cores shared with busy loops. With the old limit of 8 s they were 97 of 97 and 77 of 82, so the longer one shows no gain here.

| Busy loops | 491931f3 | After |
| --- | --- | --- |
| 10 | 77 of 84 | 98 of 99 |
| 18 | 39 of 70 | 80 of 84 |

**A trace of every stop** then showed what the slow ones waited for. Before these changes 4 of 8 draws passed, and 3 of 1,200 stops took over 6 s, the longest 10.9 s.

| Cause | Fix | Draws that then passed |
| --- | --- | --- |
| Four peers of a deploy stopped at once, so a node took it for a scale-in and kept its place for 9 s. | Contacts that have just come back count against those that stop. | |
| A root sent 270 KB of layers to a neighbour that had none, while readers had nearly all. Pages for other holders shared its rate. | Readers are the first successors, and copy only the layers that they lack. Only what the stop waits for goes first. | 11 of 12 |
| A keeper sent its whole reply for each retry of a fetch: three times 394 KB to one reader. Others timed out. | A fetch gets one long reply. | |
| A copy had 24 symbols in flight, which is 45 KB a second on such hosts. Its pages went on after the successor had declined. | It has 64, and they end with the offer. The root's longest stop was 8.5 s in 16 draws before, and 5.1 s in 19 after. | |
| A taker's reply was lost, and was awaited for 4 s as if its disk were slow. | Every reply to a stop is retried, at the full rate. | 5 of 7, with other changes to settlement |
| A strained stop waited 9 s for a keeper that had acknowledged its rows, or 5 s for a silent one. | After 1.2 s they also go to a peer that is known to stay. | 12 of 12 |

The longest of those last 1,800 stops took 5.8 s. The median stayed at 1.95 s and the 90th percentile at 4.1 s, so only the tail has moved.

**What failed.** Four times the stop's rate, and waiting with stand-ins. A window of 64 symbols showed no gain at first, while the other causes hid it. Holding back sums during churn was dropped, since it fitted only this test.
To drop the repeats of short replies too saves little, and `TestASharedQueueLeavesNobodyOut` failed with it. We did not find out whether that was harm or only another draw.

**What is left.** The margin is 0.2 s, so a rare draw may still fail. A root whose layers no reader has yet needs 4 s to copy them, and begins again if its successor stops too.
In one of about 40 draws a window lacked one epoch, and said so. That is not traced.

**A stop on calm hosts** could also idle for 1.7 s when most of a small fleet stopped. It offered its records in turn to peers that had said that they were stopping, and one had exited. It now skips them. `TestNewKeepersDoNotPassTheirEmptyShelfOffAsTheHistory` showed that.

When a whole fleet stopped, a peer could be heard just before it exited, and never get the knock. It passed for one that has yet to join, and was awaited for 3 s. `TestAFleetThatStopsWithinAMomentWaitsForNobody` failed in 17 of 150 draws, and all seven that we traced had this cause.
A process that sends to the engine has joined, and answers a knock at once. So a stop that has no untaken readings now waits 1 s for such a peer. With readings it still waits 3 s, and so it does for a successor, which has another boot.
The case that had failed most then passed 40 draws of 40. `TestAStopWithNoReadingsDoesNotWaitLongForAPeerThatHasJoinedAndGone` scripts it.

**After the mends for lost rows,** a stop of over 6 s came in 6 of 14 draws, where it had in 2 of 14. The median stop rose from about 2.0 s to 2.2 s, and the longest from 6.6 s to 7.5 s.
Four of those six waited for a record, and two for rows. Twice the stop's rate and window gave 4 of 14, with up to 8.7 s, so that was not kept.
The limit of 6 s is now in `TestAStopOnBusyHostsTakesAtMostTwiceAsLong`, which is expected to fail. The test of windows allows 8 s, and demands the same of them.

## Reads were the larger part

The test of windows was said to fail in many draws. With a trace of every stop and read, 2 of 16 draws failed at a90910eb, both on a read of over 25 s. Reads took 12.7 s at the median, and no stop took over 6.9 s.

| A read waited for | Fix |
| --- | --- |
| A minute whose slices have not all risen is read again, beside its live answers. That reading fetched the answers, and then 1.2 MB of the same rows. | It keeps the first reading's rows, and fetches any others beside the answers. By itself that took the 90th percentile from 21 s to 13 s in 11 draws, though other draws later gave 19 s. |
| Rows that had queued for 5 s went before every reply. A keeper with a backlog always had some, so 335 KB stood still for 13 s. | Rows go first only if they are 5 s older than the oldest reply. |
| A wait for the CPU passed for a queue, and cut a reply's rate to 16 KB a second. | A reply's round trips may be longer by twice the node's own lateness. |

A round trip takes half a second on such hosts, and the slowest stops made five in a row for one shelf.

| A stop waited for | Fix |
| --- | --- |
| A process's hour, which was offered and sent only after its minutes | A taker that has the minutes makes the hour itself. |
| A check that found which older rows to offer | The first request offers them. |
| Small rows that a large one had crowded out of the first request | They have their own 16 KB. |
| A second taker, since the first had begun to stop after it saved the rows | A row that a taker has saved is that node's to pass on. |
| The lost reply to a request from before the stop, for up to 4.5 s | A stop abandons those requests. |
| A taker that exited between its acknowledgement and its reply, for 8 s | After 1.2 s a strained stop also asks another. |

The fixes for stops were measured in three steps, not singly. The third and the fourth left the 99th percentile about where it was, at 5.0 s.

| Draws | Passed | Reads: median, 90th percentile | Stops: 99th percentile, longest |
| --- | --- | --- | --- |
| Before | 14 of 16 | 12.7 s, 21.8 s | 4.8 s, 6.9 s |
| After | 16 of 16 | 8.3 s, 11.3 s | 4.2 s, 5.6 s |
| After, with other changes to the protocol | 18 of 18 | 9.1 s, 14.6 s | 4.4 s, 5.7 s |

**What is left.** A read still takes about 20 s if no holder has one of its live epochs. It searches for 8 s, and then fetches the live rows of eight epochs to get one.
A stop of over 6 s has become too rare for its test to show every time, so that test now has 75 nodes on a core in place of 50.
