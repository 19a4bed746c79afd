# After hours of downtime, a node's last minutes stayed untaken

**Found by** an independent test of operations, on folders that a build with a shifted clock had made. e10c37fd does not have it.

**How it showed.** A fleet stopped cleanly, and started on its folders 8 hours to 3 days later. Each node listed some of its own rows as on no other node, for 10 minutes or more. `peerstat leave` exited with 6, though nothing was lost.
If the nodes started one after another, no new minute was `final` meanwhile.

**Cause.** The log gives its last minutes again. Those have expired, so they are taken when their hour is. But an hour counted as the log's only if its first minute was, and that one came from the store.

**Fix.** Whoever made an hour, a peer that has it thereby has its expired minutes, and each that the log gave is reported.

**On real agents.** After 8 hours no row was untaken, and `leave` exited with 0, where the build before had 5 and 6. After 3 days and a staggered start, new minutes were final within three minutes.

**Test.** `settle.TestTheLastMinuteOfAFleetThatWasDownForHoursIsTaken`.
