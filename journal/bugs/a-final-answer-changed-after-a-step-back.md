# A final answer changed when all clocks stepped back

**Found by** the review of 78fb152.

**How it showed.** Six nodes had a final answer of 3,600 labelled hits. All their clocks stepped back 35 s, the fleet lived through the epoch again, and the same final answer then read 4,200.

**Cause.** The node refused a second headline for an archived epoch, but took the new outlines of its stripes. Reads put the old headline beside the new series.

**Fix.** An epoch that is in the archive takes no outline. The same cause had a second effect: writes to the relived epoch got `counted: true`, though no answer could hold them. They now get `false` and a reason.

**Tests.** `TestAFinalAnswerKeepsItsSeriesWhenAllClocksStepBack` and `TestNoWriteIsConfirmedForAnEpochThatIsFinal`.

**Cost.** After a step back, writes are not counted until the clock has passed the epochs that are final. They were not counted before either.

## An answer that was not final yet

**Found by** a check of real agents. An epoch closed with 4,000, and a second later all clocks went back 14 s. It ran again, and its final answer was 4, flagged `incomplete`.

**Fix.** At a step, a majority's answer turns final if its epoch has yet to open again, so the rule above applies. A minority's does not, since a node whose clock was ahead may have made it alone.

**Test.** `TestAClosedEpochKeepsItsWritesWhenAllClocksStepBack`.

**What is left.** An epoch with no answer at the step still loses its writes, and says `incomplete` if it runs again. Windows have them. A node whose clock goes back alone misses any later revision of that answer.
