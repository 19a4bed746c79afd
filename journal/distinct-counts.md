# Distinct counts

Peerstat could not say how many clients a fleet had, and refused StatsD's sets. Adding a kind of metric meant finding every switch on the kind, and every test of whether a spread had buckets.

## One interface for the kinds

Each kind now has a file in `summary`, and a row in one table. Its *behaviour* takes a batch to figures, its *collector* gathers a series on the node, and its *digest* merges, prunes and encodes.
Sets then took one new file there, and a few lines in four others. Inputs and displays still name each kind, since each shows it differently.

Before and after, one hash covered the logs, leaves, headlines, totals and windows of twelve random fleets with all four kinds, folded ones among them. It did not change, nor did the allocations of writes.
These are microseconds, as the median and range of five alternate runs on a saturated machine. They could hide a change of a tenth.

| | Before | After |
| --- | --- | --- |
| Write one observation | 1.80 (1.43 to 1.82) | 1.94 (1.56 to 2.18) |
| Encode a small summary | 0.74 (0.68 to 0.85) | 0.78 (0.63 to 1.04) |
| Decode it | 3.02 (2.73 to 3.49) | 3.03 (2.75 to 3.21) |
| Merge such summaries | 21.2 (18.4 to 24.2) | 21.3 (19.5 to 25.0) |

A fifth kind would have added a byte to every summary with absences. An empty last cut is left off, so fleets without sets send what they did.

## Which HyperLogLog

Every node adds revisions to a total for itself, and must get the same bytes. So a sketch's bytes may depend only on its members.
`go run -C lab/distincts .` deals members to 16 sketches, merges them in 20 random trees, and estimates 200 sets of each size. All have 2^14 registers.

| Sketch | Encodings in 20 orders, at worst | Bytes for 2, 100, 1,000 and 300,000 members | Bias at 41,000 | Error at 300,000, root mean square |
| --- | --: | --- | --: | --: |
| axiomhq/hyperloglog 0.3.0 | 20 | 28, 420, 2,795, 16,392 | 0.00% | 0.76% |
| The same, dense only | 1 | 16,392 for all | 0.00% | 0.76% |
| apache/datasketches-go 0.3.0 | 20 | 16, 412, 4,012, 8,268 | −0.05% | 0.79% |
| segmentio/go-hll 1.0.1 | 1 | 19, 803, 8,003, 10,243 | +2.32% | 0.78% |
| **Axiom's dense form, with our list and encoding** | 1 | 9, 402, 4,002, 5,929 | −0.01% | 0.75% |

Segment's is the only whole library with fixed bytes. But it has the original estimator, whose bias near 2.5 members a register is three times the error that we would state.
The other two vary only while they are sparse. So Axiom's registers, merge and estimator are used, and two things are ours:

- **A sorted list** of 32-bit keys, up to 1,024. A key has all that a register needs, so it does not matter when a list turns into registers. This alone takes two members from 16,392 bytes to 9.
- **A Rice code** of the registers, by how common each value is. This alone takes a large set from 16,392 bytes to 5,929. A general compressor was not tried, since its bytes may change with its version.

## Folding

Folding, the check of regions and the choice between a live and a settled copy all need a weight that adds up. A distinct count does not, so a set's weight is the members written, with repeats.
What a group has lost of that bounds the members that it has lost. The price is that a label value with one very busy member outranks one with many quiet ones.

With 1,500 label values of 1,100 members each, a node's readings held 6.6 MB at the fullest of 15 samples, and its summary had 848 KB.

## In the headline or in stripes

These are single runs of `bench --day real --nodes 300 --epochs 4 --seed 7`, the last two with `--clients 1000`. All had four whole epochs.

| | KB a node and epoch | Busiest node | Settlement | First answer, p99 | Lag, p99 |
| --- | --: | --: | --: | --: | --: |
| No set | 13.5 | 128 | 1.3 | 0.90 s | 1.17 s |
| A set in the headline | 69.6 | 550 | 16.9 | 0.74 s | 1.78 s |
| A set in a stripe that nobody reads | 26.1 | 427 | 16.9 | 0.73 s | 0.45 s |

The last has a headline limit of 0, and its set was not checked, since the checker looks for it in the headline. It is cheaper, but users expect a metric without labels in every answer and in the history.
So four sets fit the headline. Large fleets have not been measured.

## Under faults

`fuzz --mode sets` passed 300 schedules, with 316,301 answers. `--mode settling-sets` passed 199 of 200. In seed 5130 every node of four is stopped or killed, and counters lose the same writes.

Some settling schedules first took six times as long to simulate. The guess was that a 6 KB headline upset the engine on slow links. It was wrong: five members a write did the same, before any fault, and the time went to stepping rounds.
A third of those schedules have stripes of 64 bytes, of which a set fills dozens. With stripes of 2 KB the long test fell from 174 s to under 46.
