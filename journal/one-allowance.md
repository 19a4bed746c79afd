# One allowance

Every figure here is simulated, unless it is said to be from real agents.

## The problem

Slow looks like dead, and every cure for dead sends more. At c5aead8 a starved fleet retried, failed over, searched and checked clocks, which starved it further.
On 25,000 real agents a node went to between 190 and 620 datagrams an epoch, where 49d829f sent 109 to 134, and the fleet never recovered.

Six places decided to send less, each from an estimate of its own. An estimate can be wrong just when it is needed. One of [the three causes](why-the-core-regressed.md)
of the collapse was a filter that made a starved node ignore the round trips that showed its starvation.

## The options

| Option | Evidence | Verdict |
| --- | --- | --- |
| Keep the six rules, and mend their estimates | With all three causes and the clock polls switched off, 5 of 15 epochs were whole at 800 µs an event, on 88 datagrams. | Not enough |
| Send no repairs | With no rule but supplements as well, 12 of 15 were whole, on 31 datagrams. | It gives up promise 3 |
| Only stretch waits by measured lateness | The prototype did this and held. When a bug zeroed its estimate, it collapsed as c5aead8 did. | Kept, but not as the only defence |
| Pay for every datagram from buckets of fixed size | Below | Chosen, at 52be7dc |

## What was chosen

One file decides whether a datagram may go, for every package. [The design](../docs/contributing/design.md#the-rate-limit-on-datagrams) has its five sources and their sizes.

- A reply is paid for by the datagram that it answers, so a node with nothing left still acknowledges. Otherwise it would look dead, and draw more traffic.
- Each parent and child has an allowance of its own, so repairs cannot starve the tree. Other peers have none (7fcb67a).
- The surplus is large, because a node that is cut off must try each of its links several times. Only a node that is on time and is being acknowledged may spend it.
- A message that cannot be paid for waits, and is not counted as a try. Peers are judged by tries that were really sent.

An estimate still decides who may spend the surplus. If it is wrong, the buckets' rates remain as a bound.

## Wrong guesses

- **That a node's last late timer measures its host.** A single pause of its own then inflated all its retries. Lateness and queueing each came to go by the median of three samples.
- **That the least round trip may creep up,** to follow a path that has become slower. It crept up to the queue and hid it. In the test of a link's capacity, mending that took the datagrams from 425 to 31.
- **That every datagram was paid for.** The symbols of long messages were free of the allowance. They still are while the peer is taking them, since its acknowledgements open their window, but on a strained node a long message now costs its channel by its length.
- **That one reserve is enough.** A starting node's probes waited behind all else that it had to say. Probes got a reserve of their own, and searches may draw on half of it (a980f59).
- **That a bound on datagrams bounds the load.** On [real dense hosts](replacing-the-engine.md#the-dense-days) the engine collapsed with the allowance in force, at 300 to 500 datagrams a node. Parts with whole rolls went over bridges. So a strained node now keeps to the tree as well.
- **That the median of three timers shows a starved host.** It does in the simulator. A real scheduler wakes light sleepers on time, so most real nodes never counted as strained. Two timers that are over 50 ms late within two epochs now suffice.

## What it costs

The link's tests of restraint are looser than those of the old rules for hushing and swamping. A datagram that is heard pays for any one datagram to its sender, and not only for an acknowledgement, so a node that hears much may also send much.

A strained node does not search or use bridges. A side that only a bridge could join stays apart until the strain has passed.
