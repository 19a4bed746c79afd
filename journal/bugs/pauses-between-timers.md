# Pauses that were not flagged

**Found by** the review of 78fb152.

## How it showed

A node that is paused for over 5 s must be `incomplete` in the epoch in which it wakes. About half of the pauses of 5.5 to 9.5 s were not.

## The causes

- The pause was measured from the node's next timer. A resting node has none for several seconds, so a pause could be too short by that much, or end before the timer and go unseen.
- Epochs were flagged before the calendar had caught up. After a long pause, an epoch that the node had slept through from end to end was counted as whole, with no readings.
- A stop that came as the process woke froze its readings before it looked at the time.

## The fix

A node runs at least once a second, and a stall is a gap of over 5 s between two runs. It looks for one whenever its time moves, and flags epochs once the calendar has caught up.
The pulse is not one of the protocol's timers, so it has no part in judging whether the host is starved.

`TestEveryPauseOfOverFiveSecondsIsFlagged`, `TestAnEpochThatANodeSleptThroughIsFlagged` and `TestANodeThatIsStoppedAsItWakesIsFlagged` show the three causes.

The audit allowed the flag only in the epoch of the waking, and so failed whenever a sleeper was in time for the epoch before. It now demands the flag there too.

## The cost

A resting agent wakes up to ten more times an epoch. At first a pause of 4 to 5 s could be flagged too, since nobody knew when in the last second it began.
The audit of 1,000 agents found that: three nodes that were paused for 4.5 s lowered the coverage of two epochs. So the agent now also notes five times a second that it runs, without stepping the node.
`TestAPauseOfUnderFiveSecondsFlagsNothing` shows it on real agents.
