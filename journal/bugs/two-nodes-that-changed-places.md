# An alert ended when two nodes changed places

**Found by** a review of the first fix to [alerts that ended without evidence](alerts-resolved-without-evidence.md).

One node was away. It came back without a restart in the epoch in which the failing node of its region went. The counts stayed the same, so the missing node was excused and the alert resolved.

| Option | Verdict |
| --- | --- |
| Ask for the missing nodes' names in each epoch. | It sends across the fleet when that is in trouble. |
| A second sum in each summary | 8 more bytes in every message, which e10c37fd would drop. |
| Excuse nobody. | One dead node would hold every alert until it aged out. |
| **Let fingerprints of different epochs be compared.** | Built. It takes no byte. |

A mark is now the process's hash times an odd factor for the epoch. So two fingerprints cover the same processes if each, times the other's factor, gives the same. Nodes only add up each other's marks, so releases can mix.
Missing nodes are excused while the counted processes stay the same, or their whole region is missing.

**Cost.** If 1% of the fleet is missing, and any process came or went within a rule's range, its alert ends only when those are back or age out. While any node runs e10c37fd, that holds in every epoch.

The test is `alert.TestNodesThatChangePlacesInOneEpochResolveNothing`.
