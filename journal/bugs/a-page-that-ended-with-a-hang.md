# A page ended when the slow service hung

**Found by** a tester, on real agents and a real Prometheus.

One service of twelve was slow, and `PeerstatP99High` fired. The service then hung, so its agent had no reading, and the page ended 90 s later.
The rule distrusted an answer that had lost 1% of its nodes, but for a metric's own coverage it asked for a fall of a fifth.

Now 1% of that is enough too, for a gauge or for a metric that has been incomplete. A first version held the page for any distribution whose nodes had only fallen idle.
The usual coverage is the one that a tenth of the last hour reached. The hour's best would seldom be met again by a distribution whose quiet nodes come and go.

The same tester found that `PeerstatSLOFastBurn` ended when its slow nodes crashed, since it held only for nodes that had stopped. It now also holds while its totals cover 1% less of the fleet than the hour's best.

**The cost.** A feeder or a node that is lost for another reason keeps a live page open, for an hour at most. The cases are in `alerts_test.yml` and `slo_test.yml`.
