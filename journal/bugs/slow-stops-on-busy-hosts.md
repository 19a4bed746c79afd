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
**So the test still passes only by its draw.**

These are the settled reads that real agents answered after stops, on cores shared with busy loops. With the old limit of 8 s they were 97 of 97 and 77 of 82, so the longer one shows no gain here.

| Busy loops | 491931f3 | After |
| --- | --- | --- |
| 10 | 77 of 84 | 98 of 99 |
| 18 | 39 of 70 | 80 of 84 |

**What failed.** A window of 64 symbols, four times the stop's rate, and waiting with stand-ins. Holding back sums during churn was dropped, since it fitted only this test.

**What is left.** A stripe's root may have the last copy of about 450 KB of layers, and a successor whose CPU takes 60 datagrams a second. It cannot both end in 6 s and keep that breakdown.
If that successor stops too, the copy begins again. And a node that finds four peers stopping takes the deploy for a scale-in, and keeps its place. Such stops took 14 s.
More rarely a window lacks one epoch, and says so.

**A stop on calm hosts** could also idle for 1.7 s when most of a small fleet stopped. It offered its records in turn to peers that had said that they were stopping, and one had exited. It now skips them. `TestNewKeepersDoNotPassTheirEmptyShelfOffAsTheHistory` showed that.

One more is open. When a whole fleet stops, a peer may be heard just before it exits, and never get the knock. It passes for one that has yet to join, and is awaited for 3 s, even after another has named it as gone.
`TestAFleetThatStopsWithinAMomentWaitsForNobody` shows that on caf1571a, as one stop of over 4 s. It does in none of 13 draws on a78b063b. To believe that other peer would mend it, but could end the wait for a successor of the same name.
