# When a part of the fleet passes for the whole

## The problem

Every figure was right for the nodes that it counted, yet operators were misled in two ways.

- A rollout stopped six agents of nine, and they never came back. After 70 s the answer was `converged`, 3 of 3, no node was missing, and a firing alert resolved.
- In an upgrade across datagram formats, each half saw the other stop, lowered its count, and said `converged` for itself.

## Departed nodes

| Option | Why, or why not |
| --- | --- |
| Each node adds up the stops in its hour of totals. | A restarted node must fetch the hour before it can answer. Not built. |
| A count in each region's row of the total | It would be the same on every node, but a region with no nodes would need a row in every total for an hour. Not built. |
| A list of stops in the ledger, which starts cancel | Every rise must then be recorded and merged too. Not built. |
| **The counts that a region has fallen from** | Built. Departed is the highest of them less the present count, so any rise replaces a stop with no bookkeeping. They travel with the dated count, and merge as it does. |

Nodes that started before the stop do not replace it. Counts cannot tell a blue/green deploy from a fleet that grew and then lost its older half.

The names were harder than the number. Three guesses were wrong, each found by stopping simulated nodes at 10% loss:

- That two neighbours would take a stopping node's names. In a mass stop they refuse. It now doubles the peers that it asks, and then goes abroad.
- That the later account of a node is the better. An heir that had heard the node a moment after its goodbye kept calling it silent, and 1 to 4 names of 6 to 60 were lost. A goodbye now outweighs six seconds.
- That a scan reaches every survivor. With 60 of 80 stopped, one asker knew no live node in a quarter of the id space, and listed 40. It now looks for one.

Trying the regions abroad one after another ran out of the 1.8 s that a stop has, when the first was dead. They are tried together, as soon as the first two neighbours
have failed, and every node on the way gets the names. Waiting for each dead neighbour in turn had left the last node of a region no time, and it held all 40 names.

## Signs of others

A datagram of another format that opens under the network's key proves that there are others, but not how many.

| Option | Why, or why not |
| --- | --- |
| Add the senders heard to `expected`, and apply the 90% rule | When regions are upgraded in turn, the old half drops its contacts there, and by the probing rules only about 24 senders in 30 s are left to stand for any number. Not built. |
| A date in the ledger until which answers are partial | It would spread at a cost in datagrams, and outlast the last old agent by its whole term. Not built. |
| **One bit in the summary's head** | Built. It costs no datagram, one node's sign makes its whole side partial, and it ends when the address becomes a contact. |

The price is that one forgotten old agent makes a fleet `partial`. The problem names its address, and `--expect` overrules it.

Counts that an earlier release saved lose their dates, so that the old half's falls do not prevail in the new. The saved state is still format 2, with a trailer that
the earlier release ignores. The trailer's absence marks an upgrade, and another epoch length in it marks the same kind of split.

A peer with another `--epoch` was a sign at first. That made one misconfigured seed turn 29 right answers partial, so it was taken out.

Twelve real agents were upgraded one by one from c5aead8, with 1 s epochs and 9 s between them, and each was polled twice a second:

| | With saved state | With none |
| --- | --- | --- |
| `converged` answers from new agents before the last upgrade | 0 | 0 |
| `expected` meanwhile | 12 | The upgraded nodes |
| After the three seeds were rolled back, the other nine | `partial`, and `unknown_version` | `converged`, 9 of 9 |

In the last case the old seeds know no address, so they send nothing to the nine. Their answers can only say that three have departed.

## A final answer

Its status was worked out at each read, from whether the seeds had been reached by then. A table of exceptions kept partial answers partial, but not the reverse. Now all that is
said beside a total is fixed when it is shown, and is stored and fetched with it. The table is gone.
