# What labelled series cost the headline

10,000 real agents with 5,000 series and 2% crashing had their first whole answer after 1.8 s at the median, and up to 7.8 s. With no series it is about 1.3 s.
*First* is the slowest 1%'s wait for a headline that counts every prompt node. All figures below are simulated, with `--cost 100us`.

## Rows that leave with the first total

On [the dense day](the-dense-day.md), with 100 series a node, I counted datagrams by kind in each fifth of a second. From 0.6 to 1.0 s after the close, the commonest kind was no shard's.
It was settlement's. A node released its row as soon as it had any total. That row takes several datagrams, and goes two hops. So the nodes that had the total first filled their hosts just as it was on its way to the others, and its first revision behind it.

These are 2,500 nodes at e930e7f9, with two calm closes and then eight with crashes.

| | First in the median epoch, seeds 3 and 4 | Mean of both | Readers have the series, median |
| --- | --- | --- | --- |
| No series, on seed 3 | 0.97 s | | |
| Series | 1.59, 1.37 s | 1.68 s | 3.7, 3.0 s |
| Each row leaves at a moment of its own, 1.2 to 2 s after the close | 1.75, 1.10 s | 1.55 s | 4.0, 3.0 s |
| That, shards' revisions 1 to 2 s apart, and their waits for children bounded as the headline's are | 1.35, 1.13 s | 1.36 s | 5.1, 3.5 s |

The gain is small beside the spread of the epochs: in 14 of the 20, first was earlier. With no series the same change gained nothing. The last row buys the headline's time with the series'.

**Neither was kept.** I landed the rows' delay on those figures, and took it out after [a larger run](#ten-thousand-nodes), in which it cost the series an epoch.

**Closing the shards later gains nothing.** With 0.8 s, first was 2.0 and 2.2 s on average, against 2.1 and 1.8. The shards' offers then meet the headline on its way down.
Nor does holding every row until 2 s, when they all leave at once: on one seed first was 2.1 s, against 1.8.

## One root for the headline and a shard

All lanes have one tree inside a region, so a region's best node is the root of every lane that the region wins. Large regions win most often. On the labelled day, 7 seeds of 21 gave the headline's root one of the two shards too.
With 10,000 nodes and seed 72062 that node took 19 MB in an epoch, its socket overflowed, and it made the first total with most of the fleet at 3.4 s.

So in a fleet of over 1,024 nodes and at least eight regions, the headline's region now comes last in the shards' draws. These are 1,200 nodes on the labelled day with no cut, on three seeds that had one root for both.

| | First, mean of five epochs | Worst epoch | Readers have the series, mean |
| --- | --- | --- | --- |
| One root | 1.21, 0.99, 1.46 s | 2.22 s | 4.0, 3.8, 4.4 s |
| Apart | 0.93, 1.12, 0.99 s | 1.29 s | 3.6, 4.1, 3.3 s |

**An upgrade costs series some time.** Earlier releases still draw that region. While a fleet is mixed, and in a term in which the lots coincide, a shard has two roots, or parents in a circle.
With 1,200 nodes and 5,000 series, every epoch stayed whole and right, and first was under 0.9 s. Readers had the series within 1.4 s if every other node was upgraded. If whole regions were, it took 2.5 to 7.6 s, and a node sent up to three times the bytes.

Giving the shards their own tree inside a region would also spare the regions' heads. But every node would then have other parents to find and test for each lane, and a mixed fleet would disagree in every region. It was not tried.

## Ten thousand nodes

These are single runs of the labelled day on seed 72062, for two epochs. That seed has no cut: crashes alone leave 94% of the nodes connected. All but the first row have the cures for [the storm](the-storm.md).

| | Whole | First | Readers have the series | Mean |
| --- | --- | --- | --- | --- |
| cdb00edb, with one root for both | 2 | 4.4, 1.5 s | 11.6, 4.9 s | 60, 52 KB |
| One root, and rows delayed | 0 | 11.8, 4.5 s | Never | 94, 146 KB |
| Roots apart, and rows delayed | 1 | 0.9, 1.2 s | 11.3 s, never | 102, 142 KB |
| **Chosen:** roots apart | 2 | 1.3, 1.5 s | 7.3, 3.6 s | 44, 44 KB |

With the rows delayed a shard's root took 22 to 32 MB, against about 10. I did not trace why. The rows then meet the shards on their way up.
And their burst at the first total leaves nine nodes in ten strained, which keeps them from searching while a shard is late. If that is the reason, the series are held together by an accident.

## What is left

- A region's head carries every lane, on one link.
- A shard's root takes each region's sum straight, which is about 10 MB of the labelled day at 10,000 nodes. Only adding regions up on the way would bound that.
- A shard has one parent for each node, so with 2% crashing its first total comes at 1.3 to 2 s, and its revisions double the datagrams of such an epoch.
