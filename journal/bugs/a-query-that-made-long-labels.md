# One query took an agent to 1.4 GB

**Found by** the check that opened this round, on real agents.

A `label_join` of 60 copies with a separator of 8 KB ran over 3,000 series. The ceiling counted copies and not bytes.

Now the parser bounds the text that goes into one value. Once the series are read, the most that the query can make of them is claimed from the agent's memory, up to 16 MiB.
That also covers a long label name, a label that `group_left` copies, and `count_values`, which can make a series of each sample with room for every step.

The cost: the bound is the worst case, so a long graph of `count_values` is refused even if it has few values.

The test is `promquery.TestTheLabelsThatAQueryMakesAreBounded`.
