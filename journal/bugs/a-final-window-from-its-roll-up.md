# A final window from its roll-up

**Found by** a tester, on real agents.

**How it showed.** A final window of a labelled distribution that ended with a minute was read twice. Its quantiles differed, within their bounds: a group's p99 went from 196.85 to 200.

**The cause.** For the first 5 s a minute has no roll-up, so a window is made of its single epochs. A roll-up is their sum, compacted. The same happens whenever a roll-up is slow to come.

**The fix.** A reader adds up and compacts each minute's single epochs as their holders do. Calling the window not final until the roll-up is there would have broken the deadline. Breakdowns by region use no roll-ups, and are unchanged.

**Test.** `TestAFinalWindowIsTheSameFromItsRollUp`. With 100 nodes it passed without the fix, since so few readings are kept whole.

**Cost.** A window's newest minute has the rank error of a roll-up, which is that of one epoch's answer.
