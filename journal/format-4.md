# How can format 4 be the last break for a long time?

A change of the datagram format splits a fleet until its last node has restarted, and there had been three in four releases.
The roster, settlement and nodes behind NAT each need new messages, so one more break could not be avoided. The question was what must be in it so that the next features need none.

## What could not grow in format 3

I went through the decoders, and not the manual's list. They showed one thing that the manual did not.

| Place | What an addition did |
| --- | --- |
| A metric's kind | Two bits, all four values taken. The two spare bits of that byte were ignored, so **a fifth kind written there would have been read as one of the four.** |
| A summary's cuts | A `bool`, then exactly four |
| A summary's counts | An unknown flag made it malformed. |
| A region's counts | An unknown flag was ignored, and its number was then read as the next row. |

## Kinds of metric

| Option | Cost | Verdict |
| --- | --- | --- |
| Give each metric its length, and let old nodes carry unknown kinds unopened | 1 to 3 bytes a metric, and a migration of every saved summary | An old parent cannot add up two children's figures. It must carry both, so parts grow with the nodes below them. |
| Give each its length, and let old nodes drop unknown kinds | The same | Each node derives a revised total for itself, and compares digests. Old and new nodes would derive different bytes for as long as the upgrade lasts. And the metric would be short by whatever passed an old node. |
| **Refuse unknown kinds, and send none until every node knows them** | Nothing today | Chosen |

These were argued and not built. My first guess was the second row, as protobuf would do it. Reading `total.Revise` ended that.

The chosen way needs a sign that all nodes know something, and old nodes must take part in giving it without knowing what it is about. Leaving out what they do not know does just that.
A new release sets a count in its own summary, and keeps it in a sum only if every part has it. An old node skips the count, and writes none. Both then derive the same bytes from any sum with an old node in it.

What is left for the first release that uses this: an old node that joins a fleet which already sends the new kind cannot read that epoch's total. Its own part takes the count away, so the next total is readable.

## What it cost

No summary or row changes by a byte: the kind's high bits are the two that were 0, a cut's `true` is now read as "four", and a row's flags were under 128, where a byte and a varint are the same.
So saved history needs no migration. A file that 25870f5 wrote is kept as a test, and so is its saved state.

Names grew from 128 to 253 bytes in the same break, since an old node refuses a longer one in a total.
