# A refused write of a new name left no sign

**Found by** an independent test of the clients, as a metric that was absent and not flagged.

On three real agents, one wrote 5 to a rare counter, and another's write of 1,000 was refused for a bad gauge beside it. The answer had 5, and nothing was `incomplete`. Only the metric's coverage was low, as that of any rare one is.

**Cause.** A refused write flags only names that its node or the headline has. Any other may be a slip, and must not become a metric.

**Fix.** If such a name still has no tally at the close, the node counts in the answer's own `incomplete`. PromQL and `peerstat answer` then say so.

| Other option | Why not |
| --- | --- |
| Make the name a metric, flagged. | It was built. But a refused write must take nothing, and slips would enter the history and compete for room. |
| List it in `dropped`. | That raises the alert on too many names. |

**Cost.** Such a minute turns `final` two minutes after its end, as that of a crash does. While a feeder keeps sending a bad write with a new name, every query warns. On 1% of the fleet that holds firing alerts for up to an hour, as bodies that cannot be read do.

**Test.** `summary.TestARefusedNameThatIsNewFlagsTheNode`.
