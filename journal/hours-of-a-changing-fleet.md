# Hours of a changing fleet

`TestMemoryIsFlatUnderChurn` took 930 s, and set the time of CI. Its first 300 epochs take 40 s. The rest comes once hours of hundreds of short-lived processes are added up and passed round.

We profiled its run of 800 epochs. These are seconds of CPU, in single runs on shared cores.

| Cause | Before | After | Change |
| --- | --: | --: | --- |
| A coarse sum walked a part's 360 epochs for each metric that the part lacked. | 76 | 4 | Once for each part |
| Each round of sums sized every row of every shard, to find heavy sixths. | 124 | 29 | A shard whose rows are small is passed over until a large one comes. |
| A process's hour looks up its 60 minutes. | 101 | 43 | The search compares starts first, and copies no key. To stop at a full request gained nothing here. |
| All | 877 | 677 | |

What is left is spread out: 190 s in sums, 100 s in the collector, and 150 s in receiving. We did not find out how often each hour is added up again, which is where to look next.
