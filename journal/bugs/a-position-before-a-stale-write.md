# The Go feeder gave a position that a stale write then passed

The check that opened this round found it. A `RecordThrough` timed out while the agent was paused, and the program asked for its `Position`. The agent woke, answered the question first, and then took the write.
The program sent the batch again under a new number: 9,000 for 8,000, with no flag.

Nothing kept the write in doubt from being taken later. Now the feeder's next call settles it. If the agent lacks that number, the feeder sends a blank write under it, with the agent's own position, and asks again. Only one of the two can be taken.

| Option | Outcome |
| --- | --- |
| Each request names the position that it continues | Not built. Released agents refuse unknown fields, and an agent that has lost the position has nothing to compare. |
| The next write uses the same number | Not built. It is safe, but that write fails whenever the stale one comes first. |
| **A blank write uses the number up** | Shipped. It costs up to three small requests after a failed call, and works with released agents. |

Two more faults were beside it. A 408 ended the retries. And any `duplicate` after the first try passed for success, even if another run's write had the number; the feeder now compares the positions.

The tests are in `client/feeder_test.go`. `TestAPositionHoldsWheneverAWriteThatTimedOutArrives` had 221 orders for 211.
