# The memory of stalled senders

**Found by** [a test of the gRPC receiver](../grpc-and-unix-sockets.md).

**How it showed.** 6,400 calls that each stated 8 MiB and stalled after 100 KB took an agent to 213 and 216 MB, or 163 and 172 over HTTP/1.1.

**The cause.** A connection that is closed to make room loses its charge at once, but its memory stayed. Each body had been given room for its stated length, and net/http kept the unread bytes of streams that had ended: up to 108 MB.

**The fix.** A body gets all its room once a sixteenth has come. That alone gave 94 to 100 MB over HTTP/1.1, and 158 to 206 over HTTP/2. Closing each stream's body made that 87 to 110.
Whoever closes a connection to make room also waits for the collector if the agent is over its limit, which showed no gain of its own. Twelve runs of `BenchmarkStalledExports` then took 93 to 111 MB.

**The cost.** The start of a large body is copied a few times. Nothing more is refused.

**What is left of the known issue.** With long labels a row has up to 7 MB, and is in memory many times over. One heap of 164 MB had 50 in a write of the file of rows, 16 in layers, 15 in spare copies and 19 in messages that were coming in. No fix for that was tried.

**Tests.** `TestABodyThatStallsTakesOnlyTheMemoryOfWhatCame` and `TestAStreamThatHasEndedKeepsNoneOfItsBody`.
