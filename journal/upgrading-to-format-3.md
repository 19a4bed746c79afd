# Upgrading to datagram format 3

## The problem

The new engine's messages share nothing with the old one's, so a fleet that is upgraded node by node has two halves that cannot hear each other. Keeping the old engine to bridge them would have kept all of its 5,700 lines.
The halves may be partial, but no figure may be wrong, and no new agent may take its half for the whole. [A part is not the whole](a-part-is-not-the-whole.md) has the design: a datagram of another version that the key opens makes answers partial.

## What was run

All of it was on real agents on one machine, the old ones built from c5aead8.

Eight agents with epochs of 1 s were fed and read throughout, with a counter whose sum spells out who is in it. There were four schedules: an upgrade and a whole rollback, a rollback part-way with `--expect`, the same
with no saved state, and an upgrade with the seeds last. Each stood mixed for 10 s at a time, as `cmd/peerstat/mixed_test.go` does, and once for 180 s. The long runs checked 122,526 answers. None had a wrong figure, and no new agent said `converged` for a part.

Then 90 agents with epochs of 2 s changed release in ten shrinking batches, 50 s apart. That is a hard case, since those that stay are nearly always a majority of those that they expect. Only the status was checked.

| Changed so far | Upgrade: new half | Upgrade: old half | Rollback: new half |
| --- | --- | --- | --- |
| 30 | partial, 30 of 90 | **converged, 60 of 60** | partial, 60 of 60 |
| 63 | partial, 63 of 90 | **converged, 27 of 27** | partial, 27 of 27 |
| 89 | partial, 89 of 90 | **converged, 1 of 1** | partial, 1 of 1 |
| 90 | converged, 90 of 90 | | |

None of the new agents' 42,480 answers took a part for the whole.

## What it showed

- The old half does take itself for the whole, and nothing can be done for a release that is already out. Hence the advice to read from upgraded nodes, or to set `--expect` first.
- In a rollback the new half's expected count falls with it, since the others stop cleanly. Only the old agents' calls keep its answers partial. If it also stopped hearing those for 30 s it would say `converged`, with the rest shown as departed.
- A summary that a new agent saves while it hears an old one has a flag that the old release refuses. So when no peer has taken a node's last readings, as for the last node of a rollback, that epoch lacks the node. This was read from the code, not run.
