# The feeders of e10c37fd could not be read

A developer found it by reading, before any release had it. New fields had been put in the middle of the log's table of feeders, and were demanded of every mark.
After an upgrade the table would have passed for damaged, and the marks would have been skipped while the last one vouched for them. So positions would be lost, and retries count twice.

Both now begin with exactly what e10c37fd writes, and the rest is optional. So is the new last field of the attendance. `TestTheTableAndTheMarksOfTheLastReleaseAreRead` has bytes that e10c37fd wrote.
