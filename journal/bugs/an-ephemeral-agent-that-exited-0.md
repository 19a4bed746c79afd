# An ephemeral agent that exited with 0

**Found by** the check that opened this round, on real agents.

**How it showed.** An `--ephemeral` agent that was cut off stopped with status 0, though no peer had its writes.

**The cause.** The agent took its log for a safe place, whatever was to become of the folder.

**The fix.** It exits with 6.

**Its cost.** So does the last agent of an ephemeral fleet, if the fleet ever had readings.

**Test.** `TestAnEphemeralAgentSaysWhatGoesWithItsFolder`.
