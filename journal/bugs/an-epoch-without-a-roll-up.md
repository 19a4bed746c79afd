# An epoch without a roll-up

**Found by** a tester, on real agents.

**How it showed.** Six nodes had 4,900 series and no fault. Stripes began in the last epoch of a minute. Thirteen minutes later every window lacked that epoch, and was `partial` for the rest of the hour.

**Cause.** A minute is split where the number of stripes changes, and a run of one epoch gets no roll-up. Its layers were still dropped with the other single epochs, and were no longer repaired.
The same befell a whole minute whose roll-up had failed, since each holder tried only once.

**Fix.** An epoch that is a run by itself is kept and repaired as a roll-up is. That replaces a special case for epochs of over 30 s. A holder tries a missing roll-up again each minute, for ten minutes.

**Tests.** `TestAnEpochThatNoRollUpHoldsIsKept` and `TestARollUpThatCouldNotBeMadeIsMadeLater` in `internal/protocol/past`.

**A second case**, which another tester found. A roll-up's version depends on its maker's answers, so a node that had been cut off for two epochs could use nobody's. Once the single epochs had gone, its windows lacked that whole minute.
The holders of a minority's epoch now make that side's roll-up. `TestANodeThatWasCutOffHasARollUpOfItsOwn` shows it.

**Cost.** A minute that has lost an epoch is asked for up to ten times by each of three holders.
