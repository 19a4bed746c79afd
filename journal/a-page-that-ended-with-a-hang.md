# A page ended when the slow service hung

**Found by** a tester, on real agents and a real Prometheus.

One service of twelve was slow, and `PeerstatP99High` fired. The service then hung, so its agent had no reading, and the page ended 90 s later.
The rule distrusted an answer that had lost 1% of its nodes, but for a metric's own coverage it asked for a fall of a fifth.

Now 1% of that is enough too. The usual coverage is the one that a tenth of the last hour reached. The hour's best would seldom be met again by a distribution whose quiet nodes come and go.

**The cost.** A feeder that stops for another reason keeps a live page open, for under an hour. The case is in `alerts_test.yml`.
