# A binary position was confirmed and changed

**Found by** a tester, on a real agent. A consumer gave `RecordThrough` its queue's key of eight bytes. After two restarts it had counted 896 of 1,000 orders.

**Cause.** Go's JSON encoder replaces each byte that is not UTF-8 with U+FFFD. The client checked labels' values and members for that, and not a feeder's position or id. `Position` so gave another key than the one that was confirmed.

**Fix.** The same check refuses such a position, a feeder's id and a promise's, before anything is sent. The agent already refuses names with U+FFFD.
Encoding positions in the client was not chosen: stored positions would have needed a mark to tell them from text.

**Test.** `client.TestAPositionComesBackAsItWasConfirmedOrIsRefused`.

**Cost.** A program with binary positions gets an error, and must encode them.
