# Rises had no date

**Found by** the review of 78fb152.

## How it showed

A fleet once shrank to three nodes. It was built anew with twelve, five of which crashed. One node then got its first disk back, and the fleet said `converged`, 7 of 7.

## The cause

Ledgers merge by the later fall. The new fleet had never fallen, so the old disk's fall was the later, although twelve nodes had been counted since.

## The fix

A row keeps its *sighting*: the most nodes that a total has shown since its last fall, and the epoch. No fall from before that epoch takes the count below it, and nor does an old record of nodes that left.
Sightings follow the rows in messages and in saved state, so they outlast restarts. They are in no digest, so ledgers still compare equal with the last release's.

Dating the rise itself would be wrong: three nodes on empty disks inside a cut would then outrank the whole fleet.

`TestAFallOnAnOldDiskLowersNothingThatWasCountedSince` shows it.

## The cost

A ledger has about seven more bytes for each region.
