# Minutes that were lived again

**Found by** a tester, on six real agents that all restarted with their clocks three minutes behind.

**How it showed.** A final minute grew from 180 to 300 while `amended` stayed 0. In the simulator such minutes also expected 14 nodes of 7, and the last minute before the restart stayed owed. A fleet whose clocks went back with no restart had the first of these too.

**Cause.** There were two.

- Writes into delivered epochs were not awaited only until a majority counted the node. If all clocks are behind, that is at once.
- A process knew the epochs that it had delivered, and the next knew only the last minute of those. So it counted itself again. And when the clock jumped forward, it did not cover the minute that the keepers had just reopened, as a process does that knows of the step.

**Fix.** The log keeps the runs of delivered epochs, and a write into one is an amendment whoever counts the node. That is one small snapshot at each start or step of the clock.

| Other option | Why not |
| --- | --- |
| Take every epoch up to the log's last for delivered | After clocks have been a day ahead, nothing would be awaited for a day. |
| Work the runs out from the saved absences | Those are the last 16, and covers of vacant ids are among them. |
| Have the keeper that reopens a row raise `amended` | It does not know how many writes follow. |

**What failed first.** The latest run was taken to reach the newest row in the log. Just after a step back that row is from tomorrow, and a whole day passed for delivered.

**Tests.** `window_behind_test.go` in `lab/faults`.

**What is left.** By reasoning: a node on an empty disk does not know its name's epochs, and one that was down in an epoch has not delivered it. If all clocks are behind, their writes there are not in `amended`.
