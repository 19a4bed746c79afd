# Why the demo failed when it was ended

`peerstat demo --nodes 1000 --loss 0.1` once exited with a failure after SIGTERM, and its output was not kept. That run was not repeated. These were, on a shared machine:

| Run | Exit status |
| --- | --- |
| 30 or 200 nodes, one SIGTERM | 0 in 9 of 9 |
| 30 nodes, under `timeout` | 0 in 12 of 12 |
| 30 nodes, two SIGTERMs up to 0.5 ms apart | 0 in 2 of 2 |
| The same, 2 to 20 ms apart | 143 in 3 of 3 |
| 200 nodes on two cores, under `timeout` | 3 in 4 of the first 5. The other ended before any epoch was due. |

The first guess was that the signal made the checker judge an epoch whose answers it had not all read. It does not: every wait returns the cancellation first.

**A repeated signal.** `timeout` signals its command and then the process group, and a second signal ended any `peerstat` command at once. On an idle machine the two arrive as one. An agent
would have lost its hand-over in the same way. Signals within a second of the first now count as the first.

**A starved host.** The status reports the whole run, so a promise that broke during the start showed only at the end, and looked like the signal's doing. The last line now repeats the first case.
Two runs of 180 nodes on two cores logged each answer with the agent's own age beside the time at which the launcher read it:

| What the checker saw | Cases | Cause |
| --- | --- | --- |
| A final answer changed | 6 | The launcher, in all six. It read its fetch of the final answer before an earlier event of the stream. The record now puts those in order. |
| An answer changed after the deadline | 95 | In 59 the agent had it in time, and either the agent wrote it late or the launcher read it late. In 28 it was a final answer that differed from the last event read. In 8 the agent dated a new answer past the deadline. |

Most epochs of those runs also ended with answers that left nodes out, which is the engine under starvation. Excusing late answers whenever the relay had stalled was considered, and not done:
a client would have got them late too, and it would hide that collapse.
