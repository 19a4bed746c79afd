# Marks of dropped rows

**Problem.** A row that is absent may have been dropped for room, or never have existed. Debts tell the two apart only for nodes' own epochs, and only for eight days. [Five ways](bugs/dropped-time-that-passed-for-final.md) to a short `final` came of that.

**Decision.** A row that goes with a loss leaves a mark: the key and the weight of a row that the history's metric shard 0 should have. That shard already vouches for the other shards and the regions.
Marks go up the tree and between the history's replicas, on the first request of each tie, so a new disk has them before any row. A replica ignores a mark if it has that row, or an hour or a day that is heavy enough to contain it.
Marks of minutes and hours are added up into those of hours and days, which last as long as the history. Evicted detail needs none, since a day that outweighs its hours shows it.

| Other option | Why not |
| --- | --- |
| Send the dropped times, with no weights | One small node would keep whole days open for a fleet that has every row. |
| Take a peer's times unless one's own rows are heavier | A late write to a dropped hour makes a new disk heavier. |
| Leave a light stand-in under the row's key | The first late write outweighs it. |
| One weight for each hour | Later minutes and bookings make up the weight of those that are gone. |

**Wrong guesses.**

- That a weight is enough for a row from lower in the tree. Another region's writes made up the weight, in 1 of 6 drawn fleets that were traced. A new row that is refused there now marks its hour or minute as lost for good.
- That a replica's floors tell which of a booking's minutes are gone. A restart clears them: 12 of 40 drawn fleets left out steps with no sign, most for that reason.
- That an hour's mark needs its row. A backfill's hour is made only when its booking's hour ends, so replicas with every part called it dropped.

**What is left.** A sum that reaches a full node over two minutes late may only have been added up again, so it leaves a weighted mark. If it was new, and another region dated at least as many writes to that hour within the same hour, nothing shows the loss.
An hour that is marked as lost stays so, even if its rows arrive after a ceiling is raised. After eight days a mark stands for its whole day. Earlier releases pass no marks on, so [a reader applies its own](bugs/an-old-replica-hid-dropped-time.md) to their replies.

Rows that have only ever had one keeper leave no mark when its disk is lost. That happens when all other nodes are full and have a quarter of its room. The random check met it as windows that were refused as empty, and was at first only guarded against it.
A direct test then gave a day that was `final` with 18 of 24 writes, in 2 of 4 placements: the keeper's own writes had no other copy. Marking every row of a lone keeper might mend the sign, but full nodes decline the ties on which marks travel. That has not been tried.

**Cost.** A trailing field in requests for rows and in replies to reads, both absent while nothing is dropped. The file `dropped` has the marks after its former fields. It holds at most 4,096, and past that whole hours are marked.
