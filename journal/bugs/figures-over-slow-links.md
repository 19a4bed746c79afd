# Figures over slow links

**Found by** the review of 78fb152, on real agents and in the simulator.

**How it showed.** With 200 ms of jitter and no other fault, no reader had its labelled metrics once a stripe was 70 KB. With a steady 400 ms, some readers had none in most epochs. The tests had stripes of one or two datagrams, which are never paced.

**Causes.** There were four. Each was found in a trace of 48 simulated nodes at 10% loss, with 16 watchers.

1. Bulk took any round trip above the path's least for a queue, and jitter cut its rate to 16 KB/s.
2. That least began as the path's last estimate. After a link had turned slow, every sample of a whole message looked like a queue. 100 ms was enough with stripes of 300 KB.
3. A slow link counts as queueing, and under queueing no parity was sent. At 10% loss a layer then took three or four round trips, of over a second each. This was the largest part.
4. A reader passes on only what it has whole, so each level of the readers' tree added all that again.

**Fix.**

1. A node measures its *scatter*: how much later a datagram was sent than one that it overtook. A queue keeps order, so it adds none. Bulk allows for the scatter, and so does the wait before a symbol counts as lost.
2. A message goes by its own least round trip alone. A queue that it causes still shows, as growth.
3. Parity is sent to a *distant* peer too: one whose exchanges take longer than distance explains, while the node is on time and its link is not narrow. A cut of Bulk's own rate still ends that.
4. A reader whose outline came from a distant peer asks the root itself.

In the link's test, 150 KB took up to 33 s before, and now takes at most a second and eight times the added delay.
Fifty real agents with every datagram 500 ms late, at 10% loss, had whole labelled metrics in all 14 epochs of each of three runs.

**What failed.**

- The first fix alone held for 200 and 450 ms of jitter, and for little else.
- Taking the scatter off `Queueing` gave answers about 2 s sooner. But nodes then no longer counted as strained, and searched, which doubled their bytes.
- Assuming 10% loss on every slow link gained nothing over the loss that is measured.
- Keeping the path's estimate below 400 ms left the second cause for delays of 100 to 170 ms.

**Cost.** A lossy, slow link carries about a quarter more for long messages. The root of a stripe sends up to 4 MB an epoch in place of 500 KB while its readers are distant. No format changes.

**Still open.** In the one epoch in which every link turns about 600 ms slower, all nodes lose their parents at once, and a stripe may end short of its headline, in one run on 30 nodes of 48. It says so in its own `counted`.

**Tests.** `TestBulkKeepsItsRateOnALinkThatTurnsSlow` in `link`. In `lab/faults`: `TestManySeriesAreReadAtEveryPromisedDelay`, `TestManySeriesAreReadForLongOverSlowLinks` and `TestSeriesAreWholeAtThePromisedDelay`.
