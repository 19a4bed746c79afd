# The dashboard fetched its whole history twice

**Found by** a test of the dashboard, on a loaded machine.

`TestFleetThroughAPartition` failed once on a loaded machine, because the page had made one request for history twice. Sixteen more runs with a log of requests did not show it, so the cause is inferred.

When the present counts many more nodes than before, the page asks at once for all that it lacks, since a cut may have healed. Epochs that never had an answer counted as lacking,
and a young fleet has an hour of them. So a revision just after the page opened fetched again all that the agent holds.
That part is now hurried only if the agent said that it lacks some, or a request failed. `TestABetterPresentDoesNotFetchAWholeHistoryAgain` forces the order, and fails without this.
