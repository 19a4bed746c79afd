# A log was known by its header alone

**Found by** an independent test of the connectors.

Each file of a log began with `#Fields: ...`. The follower stopped when the log had only that line. After 1,000 lines and a compressed rotation it counted 110 of 1,110, with a warning.

The new log had the bookmark's text, so it passed for the old one, and the rotation for another writer's.
Now a bookmark in the first 4 KiB goes to a new rotation that has it too, unless the log has all of that rotation, as after a plain copy. That costs a second search in this case.

The test is `follow.TestALogIsNotKnownByItsHeaderAlone`.
