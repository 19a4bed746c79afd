# Newcomers hid nodes that had restarted inside a cut

**Found by** the check that opened this round.

**How it showed.** Four of nine nodes restarted into a cut, and four new ones started. The answer was `converged`, 9 of 9, with no `departed`, while 13 ran.

**Cause.** A newcomer took a stopped node's place in `expected`, and also erased its name. The five that stayed get the same datagrams in two histories:

| Step | A deploy under new names | A restart inside a cut |
| --- | --- | --- |
| Four nodes say goodbye. | Their machines go. | They start again behind a bad firewall rule. |
| Four new nodes start. | They are the replacements. | An autoscaler adds them. |
| The fleet has | 9 | 13 |

No rule gives the right `expected` in both. But in both, four names stopped and have not come back.

**Fix.** The newcomer still takes the place, and the name stays. It is `departed` for its hour or until it is back, and `/v1/missing` lists it. `replaced` says how many of the departed have been followed so.

| Other option | Why not |
| --- | --- |
| Keep expecting the stopped node | A deploy under new names would be `partial` for five epochs, and then look just as before. |
| Count it as `departed`, with no second number | The shipped rules hold a page while a hundredth of the nodes have departed. Where names keep changing, no page would end. |

These were argued, and not built. For the second reason `peerstat_answer_departed_nodes` keeps its meaning, and so do the dashboard's warnings.

**Cost.** For an hour after a replacement, up to 20 bytes for its region in each total. `/v1/missing` is longer by the names of that hour. A total that e10c37fd makes lacks the number.

**Nearly a new bug.** `forget` counts the names that it is given against a region's places, to see whether it empties the region. A replaced name has no place, and would have had its successor forgotten.

**Tests.** `TestNewcomersDoNotHideNodesThatRestartIntoACut` and `TestReplacedNodesAreNamedInEveryKindOfFleet`.
