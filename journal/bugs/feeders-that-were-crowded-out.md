# Ceilings forgot feeders, and their retries counted twice

The check that opened this round found both. After 1,025 jobs with ids of their own, the first one's retry was taken again. With 40 positions of 2,000 bytes, a clean stop and an empty disk, seven were. Neither had a flag.

The table dropped its oldest feeder, and a row its oldest marks. An unknown feeder's number 1 was never doubted.

| Option | Outcome |
| --- | --- |
| Flag every unknown feeder once any is dropped | Not built. A job each minute would be flagged for good after 17 hours. |
| A Bloom filter of dropped ids | Not built. It can flag a retry, but not leave it out. |
| **Keep a 64-bit hash and the highest number** | Shipped. It takes about 11 bytes a feeder, for up to 10,240. |

A stop's last mark lists all feeders in that form, so marks that do not fit lose only positions. Marks may now take 256 KiB, up from 64. Only beyond 10,240 are unknown feeders flagged.
The first try lost these entries in a crash: recovery gathers the log's feeders in a table of its own, which has the same ceiling.

The cost is up to about 120 KB in the log's table and in a stop's last row, on nodes that have had so many feeders.

The tests are `TestAFeederThatHasMadeRoomIsStillKnown`, `TestAFeederThatIsForgottenAltogetherIsNotTakenForNew` and `TestNumbersOutlastTheMarksThatLongPositionsCrowdOut`.
