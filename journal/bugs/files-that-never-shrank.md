# Files of rows that never shrank

**Found by** the check that opened this round, on a real agent.

**How it showed.** With `--max-history 64MiB` the rows took 74 MiB.

**The cause.** The store counted the rows that it held. bbolt keeps a deleted row's pages for later rows of the same file, and an old hour's file gets none.

**The fix.** A file is rewritten once a sixth of it is free.

**Its cost.** A store at its ceiling copies what is left of its oldest file several times, and needs room for that copy meanwhile.

**Test.** `TestDeletedRowsGiveTheirRoomBack`.
