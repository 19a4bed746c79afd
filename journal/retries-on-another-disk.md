# Retries on another disk

## The problem

A feeder's numbers were only in its agent's log. A pod that was replaced on an empty disk took a retry again, though peers had the write: one hit counted as two, with no flag if it was the feeder's first.
A snapshot that was under two minutes old passed for the present, and so did a folder that the agent had left for a moment. Followers then read lines again, and OTLP totals counted their growth twice.

[The first design](the-write-log.md#where-a-follower-keeps-its-place) asked keepers only whether they had rows from a later minute. That can say that a log is behind, but not what it lacks.

## The rule

Each epoch's part of a row *marks* the feeders that wrote in it, with all the numbers that each has had taken. Before a process takes its first named write, it reads its node's rows from their keepers, and for each feeder keeps the later state.
Marks stay in a process's own rows, and are dropped from the first sum. A follower's is about 45 bytes. A node with no feeder sends one byte more, and asks nothing.

## Options

These were argued, and only the one that shipped was built.

| Choice | Why not |
| --- | --- |
| Only the highest number | With 3 taken and 2 not, it confirms a write that is lost. |
| The union of all marks | A feeder that reached no keeper is told to begin at 1. Its old numbers would later make new writes pass for retries. So the latest mark replaces the others. |
| Mark a dated write in its own row | That row may be six days old, so the read would have to cover six days. |
| Ask at every start | A fleet with no feeders would pay a search for each node, in a deploy, when hosts are busiest. So a process asks at once only if its log has positions or memos. |
| Refuse writes until the reply | A first `curl` with a feeder would get `counted: false` from a healthy agent. The request waits instead, for at most 2 s. |
| A position in every mark | After a crash, the next epoch may be in a live answer or on a disk that comes back, and in no row yet. Reading on from the mark would count it twice. Only a clean stop's marks have positions. |
| No flag once keepers have replied | For the same reason, a number that they lack may still have been taken. The feeder's first new write is flagged, as before. |

## OTLP

Memos leave one mark with no name. If keepers have any mark from after the log's last epoch, the receiver drops the totals that it inherited, and each series starts from a new base.
It answers 503 until it knows, which as a rule is within the epoch that the agent sits out. A process under another name has other keepers, so that case remains.
A stop puts the hashes of its last 512 requests of deltas into that mark. Each point's would not fit: one batch of a Collector's has 64 KB of them.

## On real agents

One of five agents had a follower of its own, a `record --follow`, and a feeder that repeated each write twenty writes later. Every few seconds it was killed, or stopped and moved to a new or an earlier folder.
Two of the first four runs were wrong, by up to 19 doubled writes and 18,207 lost lines of 377,706. There were two causes.

- A row that is rebuilt after a crash has no marks of its last epoch. If the next process stopped before its feeders wrote, it left no mark or position either. Now it passes on what it inherited.
- A stop on a busy host did not wait for its last row, since its disk had it. The stop has since been rebuilt, and does.

With both mended, seven runs with 194 restarts were exact. So were both followers through 33 power cuts, made by cutting 0.4 s off the log.
When the folder changed after kills too, writes were lost with their disks, and one of three runs doubled 22,032 lines. The likely cause is an abandoned folder that came back, and delivered what had meanwhile been read again. No keeper could have known of it.
