# One OTLP process on several agents

**The problem.** A process sent a cumulative sum to two agents in turn. The fleet counted 3,500 for 1,800, with no flag.

Each agent takes the difference between the totals that it sees, so each counts all the growth. With reports dealt in turn, an agent's input is byte for byte that of a process with a longer interval. No rule on one agent can tell them apart.

## Options

Only the last was built.

| Option | Why not |
| --- | --- |
| Flag senders that are not on the agent's host, or that have a proxy's headers | A pod is not on loopback, a local proxy is, and a TCP balancer adds no header. |
| Flag irregular gaps | It misses reports that are dealt in turn, which is what most balancers do. |
| Give each process a home node by its hash, which lets one agent count it | It would count once, and miss no case. But it is a new protocol with leases, whose home can be cut off, and every sender's first report would wait for it. |
| Carry every process's id up the tree | Finding a repeat among n items takes about n items of room. Four million processes would be 24 MB for each metric. |
| Carry a sample of the ids | Chosen |

## The sample

Each node marks a metric with a hash of each process that it follows. A merge keeps the 64 lowest marks, and flags the parts that share one. Since all nodes keep the lowest, both sides of a repeat survive together.

- It sends no message, keeps no state, and flags the very epoch that is too high.
- Every merge compares, so a balancer inside a site is found among that site's processes alone.
- Marks are salted with the epoch. Otherwise a process with a high mark would never be looked at.
- They have 48 bits. By calculation, 32 would flag about a quarter of the epochs of a metric with four million processes by chance.
- They are kept for each metric. One sample for the whole summary would be smaller, but could not say which metric is wrong, and stripes travel apart.
- A metric with one process takes 8 more bytes in a leaf, and any metric at most 388 in a cluster and 99 in the total. Metrics from other inputs take none.

Settled rows carry the marks too, so they find a process that reported to both sides of a cut, which no live answer does. A row's sample is of pairs of a process and an epoch, so it is exhaustive for a sixth as many processes. Windows drop the marks.

The price is that the figure is flagged and not mended, and that one stray process among thousands is found only in some epochs.

## Wrong guesses

A test deals one process's reports to 2, 3 or 7 receivers in seven ways, at four intervals. It showed two gaps in the first version.

- *Deltas count once wherever they go, so only a retry needs a mark.* Their sum is right, but each agent paces its own reports. At a 25 s interval two shares met in one epoch, which had 150 for 100. A delta now marks both its ends, so neighbouring reports match.
- *The first agent goes on marking the process.* It does only while it has the metric. A process that moved after its first report counted that report twice, 4,000 for 3,900. The second agent now flags an epoch when its first report turns out to have spanned a whole number of intervals.

`summary.TestOneStraySenderIsFoundAmongManyProcesses` is expected to fail. Only the home node of the options above would mend it.
