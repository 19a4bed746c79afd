# One replica of an earlier release hid dropped time

**Found by** a tester, on three real agents with `--max-history 4MiB`, of which one ran be262857.

**How it showed.** After an import of 48 hours, both upgraded agents called a window `final` with 3,600 of 7,200 writes, and gave no warning.

**Cause.** Only the replica that answered a read applied [marks](../marks-of-dropped-rows.md). If that was the old agent, its reply had no flag, which also means "nothing is dropped".
The build before the marks had the same gap. In the one run that was traced, it escaped by losing the whole import, so that no window had anything to call final.

**Fix.** A node that has marks says so in its fetch, and an upgraded node then always replies with the flags. To a reply without them the reader applies its own marks, as if the replica lacked the rows that it lacks itself.

| Other option | Why not |
| --- | --- |
| Apply the reader's marks to every reply | One small node would call windows dropped that the replicas have whole, with no upgrade under way. |
| Always send the flags, and pass over old replicas | Every read of every upgrade would search, for a fault that needs full disks. |

**Test.** `settle.TestDroppedHoursAreNotFinalBesideAReplicaOfAnEarlierRelease`.

**Cost.** Two bytes in a fetch and a few in its reply, only once something has been dropped. Until the upgrade ends, a node with marks may leave a window open that an old replica has whole.

**Still open.** A node with no marks cannot doubt an old replica, and most nodes of a large fleet have none. That is a known issue.
