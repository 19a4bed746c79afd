# One agent's `--expect` changed the others' windows

The check that opened this round found it. With `--expect 4` on half of six agents, another called a minute `converged` and `final` while two nodes were down. With `--expect 7` on one, the others' minutes stayed owed.

Agents put that number in their own rows and in the live rows that they made.

Rows now have what the roster expects, and an agent applies its `--expect` as it reads. It does so from its start, or from its first answer under that setting, so raising it does not reopen yesterday.
The cost is that after a restart, a window of over an hour ago is no longer owed for nodes that the fleet never knew. An agent that fetches an epoch's answer from a peer still takes the higher of the two settings.
`faults.TestALowExpectHidesNoCrashFromOtherAgents` and `faults.TestAHighExpectKeepsOnlyItsOwnAgentsWindowsOwed` show it.

A tester of this fix found that a window which spanned a scale-out and the higher setting owed nodes for the time before both. `faults.TestAHigherExpectOwesNothingFromBeforeTheFleetGrew` shows it.
We tried owing such a window only if it never expected so many. Another tester then read 1 of 2,001 as `final` while a site restarted inside a cut, so that was undone. `faults.TestAWindowThatBeganBeforeItsAgentsExpectAwaitsASiteInACut` guards against it.
A reader now fetches the counts from the setting's first minute on, and owes only those. That is one more small read. To split the whole window would leave a first part with no rows, and never final, where it began before the fleet.
Rows of the history do not keep epochs apart, so that one minute stayed owed, or its hour once minutes had expired. It is now skipped if the fleet expected so many in any of its epochs.
To skip it always would make a new fleet's first minute final while a site is cut off. `faults.TestAHigherExpectOwesNothingInTheMinuteThatTheFleetGrew` shows it.
