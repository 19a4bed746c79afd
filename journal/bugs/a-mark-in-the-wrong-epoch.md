# A minute warned of several agents for a sender that had one

A tester found it, with twenty OTLP services that each sent a burst at every close. No figure was wrong.

A sender's mark is a hash of its process and the epoch, and a merge that meets one twice warns. A request that straddled a close put the old epoch's mark into the new one, so the minute had it twice.
Marks now name their epoch, and are dropped if that has closed.

`TestASendersMarksCannotSlipIntoTheNextEpoch` shows it.
