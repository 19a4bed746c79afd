# Silence under heavy loss

**Found by** the time that `TestHeavyLoss/60%` took, which grew from under 337 s to 915 s with [the backstop](the-backstop.md).

**How it showed.** At 60% loss each of 150 nodes sent 1,500 to 2,500 datagrams an epoch, against 35.

**Cause.** No node loops. Five round trips in six fail there, so four unanswered tries befall half of all living peers. Nodes changed parents about 20 times an epoch, and each change started a rumour, which made its hearers test their own parents: 820 rumours a node in one epoch.
Each step also judged the health of every silent candidate, which took a sixth of the CPU.

**Fix.** The link measures the share of failed round trips over the last 8 s or so. Above 30%, which the promised loss does not reach, silence takes more tries, and from about 45% a node starts no rumours. A candidate that owes an answer is not judged again.
Nodes then sent 970 to 1,210 datagrams an epoch, and the test took 158 s on a busy machine.

**What failed.** More tries alone left the rumours at 500 a node, since the measure rises only once there is traffic. It also reads low: a probe that fails all its tries gives no sample. We did not count such probes, since a cut would then pass for loss, and slow the next failover.

**Cost.** Under heavy loss, and for some seconds after it, a dead parent is replaced later.

**Test.** `link.TestPatienceGrowsOnlyWhileLossIsHeavy`.
