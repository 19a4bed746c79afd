# Saved totals that outlived a process on another folder

**Found by** a tester, on real agents. It is mended for Prometheus's totals, and open for OTLP's.

**How it showed.** An agent was restarted on another `--data-dir`, and 16 to 18.5 s later on the first again. Its OTLP epochs added up to 13,600 for 12,200 sent, with one flagged. `peerstat_fleet_total` went 800, 0, 100, 200, 1,000. 78fb152 doubles the OTLP growth too.

**The cause.** Saved totals must reach only the very next process, which deletes them. One on another folder never sees them.

**The fix for Prometheus.** The third process cannot know of the second, but the second can keep quiet. A process that inherits no totals shows Prometheus none for as long as saved ones stay good.
If it ends within that time, Prometheus never saw a fall. If it ends later, the old totals have expired. Real agents gave 600, 0, 100, 800 before, and give 600, 800.

**Its cost.** After a first start, a crash or a long stop, Prometheus gets the totals two epochs later. They still hold those epochs.

**Why no fix covers OTLP.** Take two histories. In one the agent is down for 17 s. In the other a process with another folder and region serves its ports meanwhile. The third process finds the same disk and gets the same requests. To its peers the second is a different node that came and went, as one on another host may. The first history needs the totals, or growth is lost, and the second must not have them.

Nor can the second process keep quiet here. It cannot tell itself from a first install, so if it stops without counting the growth that it has acknowledged, that is lost unless a third comes back to the old folder.
That would trade a flagged epoch after a rare mistake for a loss at any stop soon after a start.

**What would cover a part, and was not built.**

- A mark outside the agent's folder, by port. An agent that is given `--data-dir` writes nowhere else, and the unit and the DaemonSet let it write nowhere else.
- Asking peers whether another process of the same name and region has run. They do not keep that, and the totals are needed before the node has joined.
- Taking the totals only in the epoch of the stop. Every restart across a close would then lose growth, which is far more common.

**Tests.** `TestTotalsDoNotFallAndComeBackWhenAChangeOfFolderIsUndone` shows the fix. `TestABequestIsNotTakenOnceAProcessHasRunOnAnotherFolder` is expected to fail.
