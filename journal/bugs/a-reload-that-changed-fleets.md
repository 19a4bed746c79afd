# A reload moved a folder to another fleet

**Found by** the check that opened this round, on real agents.

An agent was given another fleet's key and SIGHUP, and was then restarted there. That fleet's windows read 3,959 for 362, with no flag. And a wrong key that was reloaded, and put right by a restart, left all history foreign.

**Cause.** A reload took any key file, and stamped the state, the log and the rows with its keys.

**Fix.** A reload must keep one of the keys in force, as each step of a rotation does. Any other is refused with `key_reload_failed`. A start that finds only another fleet's history now reports `rows_foreign`.

Taking the key and leaving the stamps alone was rejected: the running agent would hand its rows to whoever has the new key.

**Tests.** `TestAReloadTakesNoOtherFleetsKey` and `TestHistoryThatCannotBeUsedIsReported`.

**Cost.** An agent that was started with a wrong key needs a restart, where SIGHUP had done.
