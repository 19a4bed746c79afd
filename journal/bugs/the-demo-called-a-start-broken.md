# The demo called its start broken

**Found by** running `peerstat demo --cut sin --epochs 8` on a busy machine. It printed `BROKEN` and exited with 3, since the checker found no set of processes for a labelled metric that counted 13 of 50.

That was in the epoch in which the last agents started. It counts whichever nodes had started and joined in time, and those follow no pattern. The checker's search tried only a few absentees, neighbours by id, and whole regions. A labelled metric gives it no counts by region to go on.

It now also tries every subset of each answer that it has already worked out, and of all the candidates, if those are at most 44. A set that it finds must still have the answer's fingerprint, count and sums.

Two tests in `lab/check/regions_test.go` give it scattered sets, and fail with the demo's message without this change.
The demo kept no record, so it is not proved that its answer was right. A scattered set among over 44 processes still cannot be found, and is still reported as broken.
