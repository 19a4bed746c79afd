# An heir that had yet to join

**Found by** a tester, on real agents.

**How it showed.** All but two or three of 30 nodes stopped, and those restarted in turn, each as soon as the one before was serving. The whole history was lost, with no `lacks`, in 4 of 7 fleets at 10% loss.

**Cause.** The last node with the history offered it to a new process, which declined since it had not joined, and was never asked again. A node with no contact that it took to be up made no offer at all.

**Fix.** A peer that takes a stopping node's readings has joined, so it is then offered again whatever it declined. The history waits for such a peer even if there was nobody to offer it to at first.
That still lost it in 1 of 4 real fleets and 1 of 60 simulated ones, where the offers to nodes that had stopped had yet to time out. So the history goes to such a peer at once if none of them has arrived. None of 200 simulated fleets then lost it.

**Still open, where no disk lasts.** The history is now [saved](history-of-a-side-that-restarts.md), so one node that comes back with its folder restores it. Without that, real agents on a busy machine still lost it in 4 of 4 fleets with two survivors. Each offer to a node that had stopped took about 2 s to time out, so the stop ended before it had tried the one peer that ran, or while that was still copying.
A stop waits for a silent peer only for the sake of confirmed readings. Left to try: the same wait for a history that no peer has taken, and offers to all contacts at once when the first have failed. That wait would lengthen every stop of a whole fleet, whose saved readings need the time.

**Tests.** `TestHistoryOutlivesAMassStopAndAQuickRestartOfTheSurvivors`. `TestHistoryOutlivesARestartOfTheSurvivorsThatAreSlowToJoin` has disks, and `TestAnUnsavedHistoryOutlivesARestartOfTheSurvivorsThatAreSlowToJoin` is expected to fail.

**Cost.** At most one more offer of a record to each peer that stays.
