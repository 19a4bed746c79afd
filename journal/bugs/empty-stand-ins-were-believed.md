# Empty stand-ins for keepers were believed

The check that opened this round found it. Inside a cut, a final minute had 0 to 14 of its 16 counters, and a history left out an hour that existed.

A region that is cut off chooses new keepers, which have nothing. A slice that only dated writes had gone into owed nothing in the live view, so its absence passed. A step with no rows passed for one with no figures.

Each slice must now hold the processes' rows that slice 0 counts. A history with an empty step fails if the latest answer lacks so many nodes, in so many regions, that all five keepers may be among them.
So such a side also gets 503 for steps from before its fleet began. The answer shows a cut only after an epoch, but until then a read waits for the real keepers.
`faults.TestAFinalMinuteKeepsItsDatedWritesOrReopensInACut` and `faults.TestAStepWhoseKeepersAreCutOffIsNotLeftOut` show it.
