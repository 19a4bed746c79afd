# An heir that had yet to join

**Found by** a tester, on real agents.

**How it showed.** All but two or three of 30 nodes stopped, and those restarted in turn, each as soon as the one before was serving. The whole history was lost, with no `lacks`, in 4 of 7 fleets at 10% loss.

**Cause.** The last node with the history offered it to a new process, which declined since it had not joined, and was never asked again. A node with no contact that it took to be up made no offer at all.

**Fix.** A peer that takes a stopping node's readings has joined, so it is then offered again whatever it declined. The history waits for such a peer even if there was nobody to offer it to at first.
That still lost it in 1 of 4 real fleets and 1 of 60 simulated ones, where the offers to nodes that had stopped had yet to time out. So the history goes to such a peer at once if none of them has arrived. None of 200 simulated fleets then lost it.

**Where no disk lasts.** The history is [saved](history-of-a-side-that-restarts.md), so one node that comes back with its folder restores it. Without that, real agents on a busy machine still lost it in 2 of 6 fleets with two survivors.

| What was wrong | Now |
| --- | --- |
| A stop waited for a peer that had yet to join only for the sake of confirmed readings. | While nobody has the history, it asks each peer that it hears whether that stays, and waits until the peer has been silent for 3 s. |
| The heir fetched nothing until its other sources, which had stopped, had timed out. | It takes the giver's totals into trust at once. |
| The heir said that it had the history though the fetch had failed, or though it had begun to stop itself. | It declines, and the giver tries again. |

Then none of 6 such fleets lost it. Nor did any of 480 simulated ones, with links up to 600 ms slower. Before, 6 of 20 did at 600 ms.

**Still open.** A new process that is not heard within the 1.8 s of an ordinary stop gets nothing, and on an empty disk it cannot know that there was a history. To the stopping node that is the same as being the last of a fleet that stops for good.
A longer wait would break the 3 s of every such stop, and would take the time in which saved readings must be back.

**Tests.** `TestHistoryOutlivesAMassStopAndAQuickRestartOfTheSurvivors` and `TestAStopWaitsForAJoiningPeerToTakeTheHistory`. `TestHistoryOutlivesARestartOfTheSurvivorsThatAreSlowToJoin` has disks, and `TestAnUnsavedHistoryOutlivesARestartOfTheSurvivorsThatAreSlowToJoin`, whose links are 3 s slower, is expected to fail.

**Cost.** At most one more offer of a record to each peer that stays. A stop takes up to 15 s if the only peer that it hears never joins. An heir may fetch some totals twice.
