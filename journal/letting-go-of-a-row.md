# When a node may let go of a row

A reply, a minute's wait, an expiry and three refusals each used to pass for "another disk has it". One rule replaces them: a copy is given up only on a proof, and what has none is reported.

| Who lets go | The proof |
| --- | --- |
| The write log | A peer has the row, and the node's own store or that peer's disk has saved it. |
| A store, of minutes that expire | Their hour is saved. |
| A node whose disk is behind | A peer's disk has the row. |
| A node that stops | A taker has saved the shelf, or a keeper that stays has had the row for four beats and is `Prompt`. |

## How a sender learns that a keeper has saved a row

None of the rejected options was built, so their costs are reasoned and not measured.

| Option | Cost |
| --- | --- |
| Every reply waits for the disk | A sync at each close on each keeper. A slow disk would look like a silent keeper, and spare copies would follow. |
| A second request, a minute later | One more exchange a minute for every node. Keepers of e10c37fd would never answer it. |
| **A flag in every reply: nothing has waited for this disk for 10 s** | No bytes. A row that was taken 15 s ago is then on disk. |

The log also accepts the node's own store as that disk. The store offers its rows again after a restart just as the log does, so nothing is let go. That keeps the log short on a lone node, and among keepers of e10c37fd, which never set the flag.

## Who refuses

`Store.Put` could have returned an error. Then each of its callers would have to undo a half-made change to the index. Instead a store never drops a row, and says how far it lags. Callers ask first:

| Unwritten | Then |
| --- | --- |
| 8 MiB | Sums wait for the disk. |
| 32 MiB | The node is no keeper, and takes no peer's row, until a write has succeeded. |
| 48 MiB | Its own rows wait in the log. |

The last 16 MiB let a node with a full disk deliver its own writes.

A node does not decline as soon as a write fails. When every disk is full that would leave no keeper, where memory can carry the history for hours.

## What is left

- A keeper with no `--data-dir` calls its memory a disk.
- If the log fails, the store is full and 32 MiB more wait in memory, further rows are dropped. Their receipts say `"logged": false`. Refusing those writes would stop the live answers too.
- Readiness does not wait for a new node to have its share of the history. The node that stops reports what is left.
