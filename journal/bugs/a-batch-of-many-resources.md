# A Collector's default batch got 413

**Found by** a tester, who sent the same batches to this code and to 78fb152.

**How it showed.** 8,192 points from as many resources, with 8 attributes each, got 413, which senders do not retry. 78fb152 took them.

**The cause.** To refuse [bodies of empty points](a-backlog-of-otlp.md) before decoding, every object as shallow as a point had been put at 250 bytes in place of 100. A resource's attributes are that shallow too.

**The fix.** The limit is again on the old estimate. Points are counted before decoding, and more than 25,000 are refused then, as they always were afterwards. Their extra size counts only in the claim on memory.

**The test** is `TestACollectorsDefaultBatchFromManyResourcesIsNotTooLarge`.
