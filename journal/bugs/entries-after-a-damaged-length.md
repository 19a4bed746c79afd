# Entries after a damaged length

**Found by** the check that opened this round.

**How it showed.** One flipped bit early in the log lost 45 of 50 `saved` writes, with no `log_damaged`. [An earlier fix](retries-after-a-damaged-log.md) reported that, and read on past one damaged frame if its length was sound.

**Cause.** A damaged length hid where the next frame began. And the reader stopped at a second damaged frame, since a row with a gap could have replaced a better copy.

**Fix.** The reader finds the intact frames at the end of the file, working backwards. Forwards, nearly every byte would have needed a checksum. [A gap does no harm now](a-row-rebuilt-across-a-gap.md), so it goes on through all files.

**Test.** `own.TestADamagedByteCostsOneWriteAndIsReported` flips a bit in each of 200 bytes. The case holds on real agents.

**Found on the way.** The note that damage may have taken writes was cleared only when some row left the log. It now ends at its time.

**Limits.** Frames between two damaged lengths are lost, and that is reported. A damaged length in a file that a power cut has also cut short still passes for the cut.

**Cost.** One more pass over a damaged file.
