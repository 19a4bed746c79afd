# A snapshot that was restored inside a cut doubled lines with no flag

The manual admitted it. A process that reaches no keeper believes its log, since otherwise no follower could restart during a cut. It never asked again, so it never learnt that the log was an old snapshot.

Now it asks every 30 s until a read succeeds while it hears a majority. If the log then proves to be behind, it flags the metrics that it has taken meanwhile, in every minute since the log's end.
The lines still count twice, and nothing is flagged if that process ends inside the cut. A process with a feeder usually makes one more read, since it first asks before it has heard a majority.

`TestASnapshotThatWasBelievedInsideACutIsFlaggedOnceThatHeals` shows it. The first try flagged the node and no metric, which an epoch that counts nobody does not show.
