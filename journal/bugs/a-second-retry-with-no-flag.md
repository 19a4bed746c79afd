# Of two doubled retries, only the first was flagged

The check that opened this round found it. An agent logged two dated writes, crashed, took both again on another folder, and went back to its first. The second's minute had 2,030 for 1,030, with no flag.

One write ended all doubt about its feeder. Now a process that gives up on its predecessor's last marks notes the epoch, for every feeder, known or not. The log and the marks carry that to later processes.

| A write is flagged | Outcome |
| --- | --- |
| Always, from then on | Not built. It is the only rule with no hole, but the node would never recover. |
| **If it is dated before the loss, or is undated and among its feeder's next 32 numbers or first minute** | Shipped, for six days. |

Followers and the recorder name an epoch in each write, so they get no more flags than before. The Go feeder says in a header that a write is a first try; released agents would refuse a new field.
Other programs pay: after a crash that takes the disk, each feeder's next 32 undated writes are flagged. An undated retry that comes after those, after that minute, and with a higher number than any of them, has no flag.

`TestEachRetryOfALostWriteIsFlaggedAndTheFlagsEnd` shows it, and that a clean stop flags nothing.

A tester found two holes. A retry that gets 409 names a later epoch, and had no flag: 2,050 for 1,050. So an epoch is now believed only beside a promise, as followers and the recorder send, since those flag what they send late.
And a `leave` sealed its last page before it began to stop, so it left no last marks and passed for a crash. It now marks that page, and takes no named write after it. `TestALeavePassesOnItsFeedersAsAStopDoes` shows that.
