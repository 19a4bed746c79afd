# An answer whose deadline was stepped over

**Found by** the simulator's random schedules: `fuzz --mode mixed --seed 6430856`.

**How it showed.** A node's clock went back by 7.7 s just after a close, and was set right 19 s later. It gave that epoch as final for 9 nodes, and also for 8.

**The cause.** The second step jumped over the epoch's deadline, and its own answer stayed open until the next one. Meanwhile a read fetched the epoch from peers, as one that the node had missed.

**The fix.** A step of the clock makes final at once the answers whose deadlines it has passed.

**What failed.** Letting the fetched answer stand kept one final answer, but the stream then changed its answer 10 s after the deadline.

**Test.** `TestAnAnswerThatAClockStepCutShortStaysFinal`. It costs nothing.
