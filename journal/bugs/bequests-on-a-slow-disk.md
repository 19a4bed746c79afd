# A slow disk lost OTLP's totals at a clean restart

**Found by** a tester, on real agents.

## How it showed

With an `fsync` of 350 ms, a quick restart under a cumulative sender counted 6,000 of 12,000. The figure was flagged, and the log said nothing.

## The cause

A stop waited 300 ms for the totals to be synced and renamed. And a file that had changed over 300 ms after its date was taken for a copy from a backup. Prometheus's totals go the same way.

## The fix

The file is good for two epochs, so it need not outlast a power loss. It is now written with no sync, and its checksum catches one that is cut short.
Its date is the change time of an empty file beside it, which no copy has, so no time limit is needed. The format is unchanged. The log says when totals are set aside.

`TestABequestIsTakenHoweverLateTheDiskFinishedItButNoCopyIs` shows the second cause. No test delays `fsync` itself; the tester's case did.
