# A new stream got an old epoch, and an old one lost a missed epoch

**Found by** a tester. With 600 series, a stream that opened 2 s after a close was sent the epoch before, out of order or with a gap after it.

**The cause.** That epoch turned final while the stream was open. The watch had never seen its labelled metrics, so it took them for a revision.

**The fix.** A stream passes over the epoch before the one that was the latest when it opened.

**A known issue beside it.** After a pause, a stream tried for 3 s to fetch each missed epoch, and then gave up for good. It now tries again with each of the next 30 answers.

**Tests.** `httpapi.TestANewStreamIsNotToldOfAnEpochBeforeTheLatest` and `TestAMissedEpochIsToldOnceItCanBeFetched`.

**Cost.** None on a calm fleet.
