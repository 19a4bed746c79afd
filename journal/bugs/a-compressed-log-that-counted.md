# A compressed log gave counts, and a scale was ignored

**Found by** a tester. With nginx's `access_log ... gzip`, 173 of 1,600 requests counted, with no flag. And `--scale` beside `--distribution` gave 1.5 for 1,500.

**Cause.** Chance line ends in compressed data passed for lines. `--scale` belongs to `--field`, though the manual's table seemed to give it to both.

**Fix.** From gzip's header until there is text again, no line counts, the metrics are flagged, and the command fails. Reading such a log was not chosen, since it is always buffered, and so would stay flagged.
Beside `--scale`, each `--distribution` needs a factor of its own. `*1` keeps the follower's position.

**Tests.** `logfeed.TestACompressedLogIsFlaggedAndGivesNoLines`, and a case of `endtoend.TestBadMetricFlagsNameTheCause`.

**Cost.** A command that has both flags, and wants no factor, must add `*1`.
