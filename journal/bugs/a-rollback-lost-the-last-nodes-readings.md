# A rollback lost the last node's readings

**Found by** the review of 78fb152.

**How it showed.** The last agent to be rolled back to c5aead8 had no peer of its own format, so it saved its readings. Its successor opened the state, and did not count them.

**Cause.** A summary carries a flag while its node hears agents of another release, which in a rollback it always does. c5aead8 does not know that flag, and skips a saved summary that it cannot decode.

**Fix.** A summary is saved without the flag. A successor that still hears another release sets it in its own.

**Test.** `TestReadingsSavedInARollbackAreCountedByTheOldRelease`, against a build of c5aead8. It failed now and then at first, because c5aead8 counts saved readings only if it starts
over 4 s before their close, even those that it saved itself. The test now writes at the start of a 12 s epoch.

**Cost.** None. The layout of the state is the same.
