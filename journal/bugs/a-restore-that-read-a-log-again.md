# A restore that read a log again

A tester backed up six agents one at a time, as the manual says, lost all disks, and started the copies 12 s apart. Minutes were final with 240 lines of a followed log for 120.

## The cause

The first copy to start asked its replicas whether its log was behind, and was its own only replica. It found the marks of the stop at which it was copied, and gave its follower that position. Copies that were made later had the lines since.
To wait for the replicas is not enough. All three may have been copied earlier than some node that holds a sum of those lines.

## The fix

`own/restore.go`. A node on a copy, or among nodes that are all on copies, gives no position and takes no numbered write until it is among a majority that is sure of its members. A live peer ends that wait within three epochs.
If an operator ends it with `forget --seeds`, the node also waits until every expected node is started or forgotten. It then gives no position if the roster shows a later process of its name, or the history counts any node between its log's end and its start.

OTLP needed no change: a copy's running totals were never used as bases.

## Options

- **Never give a position after a restore.** A fleet of one, or one that was stopped and moved whole, would then skip lines that it can count exactly.
- **Go by the roster alone.** It forgets a restart within the hour, and most backups are older. The first version still trusted it for restores within three minutes. On real agents one node of six then had 659 lines for 616, probably since only a node of another region had seen it restart.
- **Read only the minute after the log's end.** That spares a stopped fleet whose copies start at different times. But in a large fleet all five replicas of that minute may be earlier copies.

## Tests

`faults.TestACopyGivesNoPositionFromWhichItsOriginalReadOn`, `faults.TestCopiesOfAFleetThatStopsAndStartsTogetherGiveTheirPositions` and `faults.TestACopyThatIsStartedInsideACutWaitsForItsFleet`.

## Cost

After a restore, followers and numbered writes wait for the operator, and then for up to three minutes. A follower with no position goes on from its log's end, and flags the gap. So does one whose fleet took over two epochs to stop before it was copied, or whose peers were started before it.
A retry of a number that no replica's copy has still counts again, flagged.
