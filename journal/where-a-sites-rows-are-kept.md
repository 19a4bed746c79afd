# Where are a site's rows kept?

A region's sum can grow only while its parts exist. A site's machines fail together, so parts that are all kept in the site [are lost together](bugs/sums-that-outlived-their-parts.md).

| Option | What it costs | Verdict |
| --- | --- | --- |
| A sum names its parts, so a late row can be added to it | 16 bytes for each process, in each minute and slice: 80 KB for a region of 5,000 | Built for [late rows alone](bugs/sums-that-outlived-their-parts.md#when-every-keeper-loses-its-disk) |
| Late rows rise in sums of their own | New keys at three levels, which e10c37fd would not add up. Those sums lose their parts in the same way. | Not built |
| A keeper refuses a heavier sum that covers fewer ids | Each replacement reads and decodes the old row. Keepers that refuse differently never agree. The late write is still lost. | Not built |
| A fourth keeper, in another region | A third copy of each open minute. The second [cost about 280 bytes](settlement.md#bytes) a node and epoch. | Not built |
| One of the three keepers in another region, always | A region of 5,000 beside a site of one would send it 5,000 rows an epoch. | Not built |
| **The same, for regions of up to 64 nodes** | No more copies. A lone neighbour takes at most 64 rows an epoch from each such region. | Kept |
| **Late writes weigh next to nothing** | Three bytes for each weight | Kept |

Only the last two were measured. Together they took settlement to 1,035 bytes a node and epoch with 100 simulated nodes. The other figures are arithmetic.

The keeper abroad is the second of the three, since the third gets a minute only once it has ended. Weights are opaque to e10c37fd, so a mixed fleet needs no new message.

## Under overload

These figures are for all the mends since e10c37fd together.

| Measure | e10c37fd | Now |
| --- | --- | --- |
| Settlement's bytes behind a shared queue, six fleets of 200 | 1,110 to 1,580, mean 1,310 | 1,350 to 1,780, mean 1,510 |
| Whole epochs of the starved day, 25 fresh seeds | 178 of 200 | 176 of 200 |
| The same with 100 series a node, 5 seeds | 35 of 40 | 35 of 40 |

The first passes a test's ceiling of 1,500, which is now expected to fail. Fewer trials of [a node's address](bugs/a-neighbours-late-knock.md) did not lower it.
On the starved day only the spike's own epoch is ever short. It was whole in 3 fleets before and in 1 now, which is too few to tell a loss from chance. Those runs came before the last three mends.
