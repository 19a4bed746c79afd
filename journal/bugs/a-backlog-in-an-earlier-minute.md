# A backlog counted in the minute before it was written

**Found by** the check that opened this round, on real agents. After an outage of 113 s, one final minute had 1,703 lines for 636, and the next 0 for 597.

**Cause.** Dates were read only from lines that were two minutes old when they were read. These passed that age while they waited for the agent, and all got the time of the position.

**Fix.** Dates are read whenever the time of reading does not tell a line's minute, and are used if the line is too old when it is sent. A line with no date then counts at the present time, flagged.

**Test.** `TestLinesThatGrowOldAfterTheyAreReadKeepTheirOwnMinutes`.

**Cost.** A short backlog that crosses a minute now has its dates parsed. That was not timed.
