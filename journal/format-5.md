# What goes into format 5, and how is a fleet upgraded to it?

[Format 4](format-4.md) was meant to be the last break for a long time. It can grow by fields and kinds, but the next work takes things away and changes what they mean.
A stop no longer ends a wait. Late rows have another key. Counts of members are no longer a rumour. An old node would misread each of those, and to work beside one would keep every mechanism that they replace.

## The agreement

There is one break, and the version byte moved before any message did. Until the next release, format 5 means the newest commit's, and builds in between need not work together.

| Change | What it does to messages |
| --- | --- |
| The rule for final windows | Signing off goes. Rows carry debts by name, and write-offs. |
| Sums of dated writes | A row's key gains the minute of its booking. Names of late rows leave the sums. |
| A fixed budget for sending | Rumours of floors go. |
| A cheap start | Fewer hellos, greetings and polls of the clock |
| Zones, not built yet | A zone takes the region's place in rolls, totals and floors. It follows from the region's name alone. |
| Series sharded by key, not built yet | A stripe is named by a hash of metric and labels, and splits as sums grow. |
| Limits, not built yet | A section at the end of the total |

Three things stay, whatever else changes:

- **The envelope and the derived key.** Each half can then tell that the other has the fleet's key, and calls its answers `partial`.
- **The time of sending, at its place in the header.** The other release reads it to tell an agent from a replay.
- **Stored ids and names of regions.** Rows are keyed by them, so a zone must not enter an id.

## Options

| Option | Verdict |
| --- | --- |
| Grow format 4, and switch once a total shows that every node is new | Both rules for windows would have to run in one program, and a single old node would switch them back. Argued, and not built. |
| One break for each change | Each splits the fleet once. |
| **One break for all** | Chosen |

## The old half

We cannot change what the old half says. It sees its peers stop cleanly, and a clean stop owes nothing there, so I expected it to call windows final without the upgraded nodes' writes.

`TestNoWriteIsLostOrDoubledByAnUpgrade` feeds six real agents, upgrades two, and reads them for three minutes. An old node of e10c37fd had a final minute with 592 writes of 888.
Those of ac96335f passed my first run, and I wrongly took that release for safe. An independent check on 15 agents then found 501 of 744, from about three minutes after the first stop, and my test's second run had 584 of 877.
New agents never gave such a figure, and afterwards windows had every write once.

A new agent could announce itself in format 4, but that is an encoder of hellos and of the roster, kept only for old programs. So the manual has three ways round it, and the test takes each: `--expect` on the old fleet, SIGKILL, or reading upgraded agents.
