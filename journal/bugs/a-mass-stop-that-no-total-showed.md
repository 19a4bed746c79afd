# A mass stop that no total showed

**Found by** the review of 78fb152.

## How it showed

Fifty of 60 real agents got SIGTERM on a busy host. The other ten had no answer for that epoch, and went on saying `partial`, 10 of 60.

## The cause

Stops reached the ledger in one way: through a majority's total of the epoch of the stop. Sixty simulated mass stops with 10% loss all had that total. With all nodes
on one busy core, most had none. After that, ten of 60 could never be a majority, so nothing aged out either.

## The fix

The nodes that took the stopped nodes' summaries know who stopped. If the epoch ends with no majority's total, they pool those names in their ledgers' messages.
Once the names and the counted nodes are over half of the fleet, they enter the stops, which then take effect as usual. That is the evidence that the total would have given, gathered later.

Counts would not do in place of names, since each summary goes to three nodes. Nor may the names be entered beside a majority that never knew of them: it has ignored the starts that cancel them.

`TestAMassStopThatNoTotalShowedLowersExpected` shows it.

## The cost and the limits

A node that holds names sends one ledger an epoch, with 13 bytes a name, for eight epochs. There are at most 512 names, and none in a fleet of over 1,024.
A node whose summary nobody took still counts as a crash.
