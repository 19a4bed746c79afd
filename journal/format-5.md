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

`TestNoWriteIsLostOrDoubledByAnUpgrade` feeds six real agents, upgrades two, and reads all six for three minutes.

| Old release | While the halves are apart | Afterwards |
| --- | --- | --- |
| ac96335f | No node called the split minute final with a wrong figure. | Every write once, dated ones too |
| e10c37fd | An old node had a final minute with 592 writes of 888. | The same |

So the changelog sends users of e10c37fd through ac96335f, which has the same datagrams. A new agent could have announced itself in format 4, but that is an encoder kept only for old programs.
