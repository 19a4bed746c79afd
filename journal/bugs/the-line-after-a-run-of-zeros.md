# The line after a run of zeros was dropped

**Found by** the check that opened this round, on real agents.

A power cut had left 3,000 zero bytes between two unread lines. The next line did not count, with no flag.

**Cause.** Zeros were skipped only at the start of a chunk. Elsewhere they became part of the next line's first key, and a line with none of the keys is passed over.

**Fix.** A chunk ends before a run of zeros. The run is skipped, with any torn line before it, and is reported, since it stands where lines were. Fewer than eight zeros inside a line stay its text, so that a stray one cannot start a line.

**Test.** `TestTheLineAfterARunOfZerosIsRead`.
