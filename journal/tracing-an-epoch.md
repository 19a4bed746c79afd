# Letting an agent say what it did

## The problem

A collapse on 25,000 agents went untraced, because an agent could not say what it had done. A starved node said that it was counted, and the debug log added nothing.
Whatever tells the story must work when the fleet is overloaded, so it may send no datagram, and it must be on before the trouble starts.

## What is kept

| Option | Verdict |
| --- | --- |
| A debug log of every message | Not built. It is off when it is needed, and costs most when the host is starved. |
| Asking peers, as `missing` does | Not built. It adds traffic during an overload, and fails on the very node that is cut off. |
| Notes in each round, kept for 30 epochs | Shipped |

A round notes each message that it starts, each offer that it takes and each total that it holds. It keeps the link's transfer with the note, and reads the tries and the
acknowledgement from that when it is asked, so acknowledgements need no hook in the engine. Only the agent turns the notes on. The simulator's 200,000 nodes keep none.

`BenchmarkTraces` runs 30 nodes in one process with no sockets or encryption. In three runs on a busy machine, an epoch took 7.4 to 7.8 ms with notes and 7.2 to 7.4 ms without.
The notes took 35 KB a node. A test runs a lossy fleet with and without them, and requires the same datagrams.

One thing does travel for it: a total's maker, as a 7-byte IPv4 address. It is outside the digest. Inside, a root and its deputy that make the same total would disagree, and cost the fleet a revision.

## Counted in what?

A node that is cut off makes a total of itself, and is in it. So "counted" means being in a total that has most of the fleet. Anything else gets a reason, built from what came of the epoch and
then its likeliest cause: late timers, an acknowledged offer (so look further up), nothing heard, or peers heard that take nothing.

## Telling a one-way cut from a dead peer

Both leave tries unanswered. The difference is that the peer is still heard. Being heard once after a try proves little, since the end of a pause or a partition looks the same. So a link is one-way once the peer
has been heard twice, each time after a further unanswered try.

The first form counted only acknowledgements of messages that were still in flight. With 150 ms of delay and no loss it called a healthy link one-way, and even a calm fleet showed unanswered tries.
The likely cause is that a reply cancels its ask before the acknowledgement is read. Counting every direct acknowledgement ended both symptoms.

A test of a node that nobody hears first required an unacknowledged offer. In 1 run of 12 the node had given its parents up before the close, and so offered nothing. The reason now covers both.

A reason first sent the reader to any peer that had taken the offer. Two mates take each other's, so on a small side of a split each would name the other, and the test of that failed once in 18 runs. Only upstreams and givers are named now.

## What it cannot do

Nodes know each other by hashes, so peers are shown by address. A contact that the node has no need of is never tested, and its state may be minutes old.
