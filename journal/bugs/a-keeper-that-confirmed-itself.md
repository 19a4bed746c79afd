# A keeper that confirmed itself

**How it showed.** Seed 21829 of `TestExpectedIsNeverTooLowAndDoesNotStayTooHigh` ended with a region that expected 4, for 1. For twelve epochs before that it had expected 3, for 4.

**Cause.** The region had been absent, and a departed node came back. One former keeper did not hear of that. Its copy agreed with the census that it had supplied, and so was the last known to be right.
The region's own copy disagreed, and was marked as behind at each close, just before its report went. So it lost every time, and counted only every fourth miss of its three crashed nodes.

Seed 101116 showed how the ignorant copy gets ahead. A return is not dated, so a copy that knew of it disagreed with the census of the epoch before.

**Mend.** A copy agrees if nodes that may have come back since explain its excess. Only a copy abroad that is still being compared with others is confirmed by a census. A copy at home is behind only at its first disagreement. After that it keeps asking, and keeps its say.

**Test.** `TestACopyAtHomeThatStillDisagreesKeepsItsSay`.
