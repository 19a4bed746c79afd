# A history that says what it lacks

**Found by** the review of 78fb152.

**How it showed.** A region woke from a pause of 43 s while the others stalled for 0.3 s. Its nodes' histories and windows then lacked those epochs for five minutes, and
`/v1/history` did not say so. A node that restarted inside a cut took the cut-off side's answers for good, though the majority had better ones.

**The cause.** A refill asks six neighbours and the archivists, and gives up on each as soon as it is overdue. One reply of any kind marked the whole span as checked. The neighbours had been
away too, so they replied at once and had nothing, or a minority's totals. Also, an inventory gives only the nodes counted, and those were compared with today's fleet.

**The fix.** Only a majority's total ends the search for an epoch, and it must be a majority of the nodes that it expected itself. For any other epoch the refill asks up to 64 contacts, patiently.

| It takes | Once nine in ten of the contacts that it thought were up have replied, and it is in reach of |
| --- | --- |
| A minority's total | Over half of the fleet |
| That there is no answer | Nine in ten of the fleet |

Until then the epoch is in `lacks`. It is asked for again after 1 s, then half as often each time, and at once when many more nodes come into reach. A contact that went down after the newest
total's close still counts as up, or a cut that had just begun would pass for a fleet in reach.

Having inventories say which epochs a node attended was weighed. It needs a new field, and no node ever attended the epochs before a fleet began, so the rule above would be needed anyway.
Serving a minority's total and replacing it later would change a final answer.

**Tests.** `refill_test.go` in `lab/faults`, and `TestTheHistorySaysWhatItLacks` with real agents.

**Cost.** A node that restarts on the small side of a cut has none of that side's earlier answers until the heal. The first refill in a fleet that is under an hour old asks up to 64 contacts, not about 12.
No format changes.
