# A refused write of a new name left no sign

**Found by** an independent test of the clients, as a metric that was absent and not flagged.

On three real agents, one wrote 5 to a rare counter, and another's write of 1,000 was refused for a bad gauge beside it. The answer had 5, and nothing was `incomplete`. Only the metric's coverage was low, as that of any rare one is.

**Cause.** A refused write flags only names that its node or the headline has. Any other may be a slip, and must not become a metric.

**Tried, and undone.** If such a name still had no tally at the close, the node counted in the answer's own `incomplete`. We knew that this holds firing alerts, and took it for a fair cost.

An independent test of the connectors showed that it is not. On three real agents, an alert's gauge recovered at 40 s, while one feeder sent a refused write of an unrelated name each second until 170 s. The alert was resolved at 178 to 179 s, against 43 to 46 s without the fix or without that feeder.
Such a name never becomes established, so one broken feeder in a fleet of up to 100 held every alert, by the code for up to an hour. Every query warned too. That is worse than the bug, in which the feeder at least gets an error.

| Other option | Why not |
| --- | --- |
| Make the name a metric, flagged. | It was built. But a refused write must take nothing, and slips would enter the history and compete for room. |
| List it in `dropped`. | That raises the alert on too many names. |

**It is open.** A fix must flag that name alone, without making it a metric.

**Test.** `summary.TestARefusedNameThatIsNewFlagsTheNode`, expected to fail.
