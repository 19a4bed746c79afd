# A backlog of OTLP held up a stop

**Found by** the review of 78fb152.

With 300 valid requests waiting, SIGTERM took 17.9 s, which is past the kill at 10 s. With 50,000 senders that had fallen silent, a request of one point took 7.8 s.
Two bodies of 300,000 empty points took the agent to 136 MB.

Requests queued on the receiver's mutex, and were unzipped and decoded under it. The stop and the filling of each epoch joined the end of that queue.
Finding each silent sender a successor compared all pairs. And every decoded object was put at 100 bytes, though a point takes over twice that.

Now a request claims its body, its text and its decoded form from the agent's budget, and then waits for a turn. Each wait ends after 2 s, or at the stop, with 503.
It is decoded outside the mutex, so a close or a stop waits for one decoded request at most. Successors are found in order of time.

A search for more work that grows with the square of a request found four kinds: a name or a unit of megabytes was hashed for each point, a resource that repeats
searched all its series each time, and so did each point after a gap. Each is now done once.

Taking the turn between two claims was the first plan. A request that holds bytes and waits for the turn then blocks the one that has the turn and waits for bytes.
Bodies of up to 16 KiB claim nothing, or one slow upload would refuse them all.

The cost: a burst that takes over 2 s to decode now gets 503 for its tail, and senders must retry. Points count for more in the limit on a decoded request.

The tests are in `internal/ingest/otlp/backlog_test.go`.

## Fifty thousand senders, again

The later fixes of OTLP's figures made two small maps for each sender at every fill, 46 MB in all for 50,000. An agent near its limit of memory collects without pause, and a request of one point waited 2.0 s.
The fill now makes no map for a sender, and allocates 10 MB. The longest wait was 0.9 and 0.8 s in two runs.
