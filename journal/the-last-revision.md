# Why do a few nodes miss the last revision?

On [100,000 agents](a-hundred-thousand-agents.md#what-is-left) that alone spoiled eight epochs of 24. We had guessed that starved nodes [skip their check at the next close](starved-writes-and-starts.md#a-missed-revision).

## The cause

Each node of the starved day wrote down its ties when a round ended. In every case that we read, the parent had the revision and knew that the child lacked it. It had sent it once or twice, and was waiting to try again.

- A late node waits a timeout and twice its lateness between tries, which was 2 to 3 s. Revisions are made until 3 s before the deadline.
- A retry was often only a probe, so the message needed another round trip.
- A link that had spent its budget could not answer even a child that it had just acknowledged.

So one lost datagram cost a node the answer, and a check could only have told the parent what it knew.

## The rule

A total that is new to its peer is `Timely`. In the last half epoch before the deadline, its tries are an eighth of the remaining time apart, but at least 250 ms. They carry the message, and one goes with each acknowledgement to that peer.
The link's budget pays as before, and a try that shares an acknowledgement's datagram is free.

These are of the starved day with 624 nodes. *Missed* is the nodes that ended on another answer than most, in all fleets together. Datagrams differed by at most 0.3 a node.

| Option | Seeds | Whole epochs of the spike: before; after | Missed: before; after |
| --- | --- | --- | --- |
| Always check at the next close | 1 to 6 | 0; 0 | 68; 191 |
| Gaps of a quarter of the remaining time | 1 to 6 | 0; 3 | 68; 11 |
| That, with no probes in place of the message | 1 to 6 | 0; 3 | 68; 7 |
| Both, and the check | 1 to 6 | 0; 3 | 68; 6 |
| Gaps of an eighth and no probes, but never under twice the last round trip | 1 to 5 | 0; 3 | 63; 53 |
| Gaps of an eighth and no probes | 11 to 24 | 0; 9 | 223; 10 |
| That, and repair's budget pays once the link's is spent | 11 to 24 | 0; 11 | 223; 5 |
| **That, and a try with each acknowledgement instead** | 11 to 24 | 0; 11 | 223; 6 |
| The same, on fresh seeds | 101 to 112 | 0; 9 | 207; 16 |

**The first form overloaded a slow host.** It shortened the gaps from the close on, and for seals too. The unequal day then had 7 whole epochs of 20, against 17.
With shorter gaps only in the last half epoch it had 48 of 56 against 50, and 21 missed against 43. Paying from repair's budget gave 48 too, with 0.7 more datagrams, and was dropped as it leaves the link's budget.
The queue run was whole in 72 epochs of 72 before and after, with the same datagrams.

## What is left

- Three fleets of twelve still miss a few nodes. In the earlier ones that we read, a link's budget was spent, or its few tries were all lost. The known issue stays.
- **Real agents on one machine did not show the fault.** With 800 to 1,100 on two cores, no agent that had stayed up missed an answer in the runs' dumps that we read. So the gain at 100,000 is not measured.
- In one unequal fleet of a draft, a sealed total of 703 nodes replaced one of 706 on a node, just before the deadline. No run without the change showed that. It was not traced.
- A draft also hurried the totals of a starting fleet, which count nobody. That redrew `TestASharedQueueSeldomLeavesANodeOut`, and showed another fault, which is not mended: a minority's `partial` answer expected 201 of 200 nodes.
  Two versions of one epoch's total had given a region floors of 38 and 39. A report added a newcomer to the first, and the maker added it to the second. A report does not say which floor it counts from.
