# The minute in which a node aged out was final

The check that opened this round found it. With one node cut off for 20 minutes, a minute was final at 36 of 42 writes, for 40 s.

Its live answers counted all the nodes that were still expected, which made it final. The mark that a node had aged out was in rows that had yet to reach the history.

[Only rows make a minute final](../final-from-evidence.md) now, and they bring the mark with them. `faults.TestTheMinuteInWhichANodeAgesOutIsNotFinal` starts the cut in each epoch of a minute.
