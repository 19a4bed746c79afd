# A follower threw away a backlog that its agent refused for now

**Found by** a tester, who rolled an agent back to ac96335f under a running follower. 287 of 350 lines counted, and the follower reported the rest as lost.

**Cause.** The older agent refuses the field `late` with 400. The follower kept lines only after a short list of statuses, and took any other refusal for a fault of the lines. A changed token, which gives 401 or 403, lost them in the same way.

**Fix.** Only 400 and 413 can be about the lines. After one of those the follower repeats the request of its start, which has no lines. If that is refused too, the lines are kept, as for an agent that is away.
It says that the agent takes numbers again only once the backlog has gone, since an older agent accepts its questions meanwhile.

**Tests.** `logfeed.TestLinesAreKeptWhileTheAgentRefusesForAReasonOfItsOwn`, and `logfeed.TestLinesThatTheAgentRefusesForThemselvesHoldUpNoOthers`.

**Cost.** One more request for each refusal. Under an older agent a follower with a backlog stays two minutes behind, flagged, until it is rolled back too: lines of that age are sent without `late`.
