# A recorder with 2,000 gauges reported a quarter of them

A tester found it, with no fault: 474 to 644 had a reading in each epoch.

Gauges leave 250 ms before the close, and each metric had a request of its own, so that a refusal would spoil no other. Now a batch of over 64 requests is joined into a few, and so are the flags for a missed epoch.
The cost is that one bad name in such a batch flags the others in that epoch. After a refusal only names that the agent has taken are joined.

`TestThousandsOfGaugesTakeAFewRequests` counted 2,001 requests before.
