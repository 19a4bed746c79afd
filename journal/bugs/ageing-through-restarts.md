# Crashed nodes that never aged out

**Found by** the review of 78fb152.

## How it showed

Two crashed nodes were still expected after 41 minutes, while the others kept restarting.

## The causes

- Only a process that had itself seen every epoch of a 20-minute period could age nodes out, and none lived that long.
- A node that had stopped, and whose successor sat out, was taken off the silent ones twice. Two such restarts at once hid two crashes, and one epoch without silent nodes spoils the period.

## The fix

The run of epochs that have been watched, with each region's fewest silent nodes in them, goes with every ledger. Runs that touch are joined, so every epoch of the period must still have had a majority's total.
A new process that sees silent nodes asks a contact for its run, in up to three epochs. A stopped node and an idle one are taken to be the same.

At first the processes of a new fleet asked too, though none had anything to tell. That cost 1.5 KB a node in a stall soon after the start. A process whose first total has only starting nodes now asks nobody.

`TestCrashedNodesAgeOutWhileTheOthersKeepRestarting` shows it.

## The cost

A restart beside silent nodes takes up to three more exchanges of ledgers.
