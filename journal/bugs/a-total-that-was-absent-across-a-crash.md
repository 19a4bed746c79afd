# A total that was absent across a crash

**Found by** an independent test of OTLP.

**How it showed.** A cumulative series reached 8,000, and was left out of nine reports. The agent was killed meanwhile. When the series came back unchanged, the window had 16,000, with no flag.

**Cause.** A series that the last report lacked passes for new, unless the table knows that it once held it. The new process had the series' total from the log, but had not told its table.

**Fix.** Recovery notes every series in the log as one that the table once held. Its first value is then a base, and the growth since the logged total is added to windows.

**Test.** `otlp.TestATotalThatIsAbsentAcrossACrashIsNotNew` counted 16,002 of 8,002 before.

**Cost.** That note is a Bloom filter. By its formula, with 10,000 series about one new series in 500 has its first value taken for a base, and flagged.

**Limit.** With no log, such a series still looks new.
