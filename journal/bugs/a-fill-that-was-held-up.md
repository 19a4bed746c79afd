# A stalled fill flagged whole metrics two epochs later

**Found by** the audit of 1,000 real agents. After the hosts had been starved for 12 s, six nodes' OTLP histogram was `incomplete` in an epoch that had all of it.

A write that ends after its epoch's close may have gone to a later epoch, so the receiver flagged that one. It flagged every metric that the earlier epoch had taken, and did so even if the write was empty.
In the record, calls on the starved nodes that began before one close returned after the next. A fill that waited so long wrote nothing, and then flagged an epoch in which the hosts were well again.
The record does not show the fill itself, so that this is what the six did is inferred. Replaying their reports' times gave no flag, and nor did fills that began late.

Now only the metrics of the write itself are flagged.

**Tests.** `TestAFillThatIsHeldUpFlagsNoMetricThatItDidNotWrite` and `TestAWriteThatIsHeldUpIsLateWhereItLands`.

**Cost.** None.
