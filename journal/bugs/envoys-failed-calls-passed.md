# Envoy's failed calls passed

**How it showed.** With a mock of Envoy, a tester's blocked customer passed by sending a long path. A denied request spent its other limits, a cost that came after the reply never closed a quota, and a descriptor's own limit was ignored in silence.

**The cause.** Any bad descriptor failed the whole call, and Envoy then lets the request pass. Descriptors were decided one by one. A cost above what was left was denied, and so not counted.

**The fix.** A call fails only while the agent is starting or stopping, and then only if nothing denies it. An odd key is hashed, a call that cannot be read is denied, and whatever is not honoured is reported. The gate decides all of a call's descriptors under one lock, and counts them only if all pass.

A call does not say whether its reply has been sent. Counting every denied cost would let one large request that was never served spend a quota. But Envoy asks with a cost of zero before each request that it charges afterwards. So each such question that passes lets one later cost of its key count regardless.

**What failed first.** The first fix switched a whole limit to counting denied costs, at the first cost of zero. A tester showed that one customer's empty upload then made everyone's denied requests spend their quotas. And a request that two limits denied counted as demand on both, so a blocked user could keep an organisation throttled. It now counts on neither.

**What is left.** If Envoy asks with a cost of 1 and charges the rest later, that looks like two requests, and a charge above what is left is not counted. Nor can the agent tell a free request and then a denied one of the same key from a question and its charge.

**Tests.** `peerstat.TestNothingInEnvoysCallGetsRoundALimit`, `limit.TestAnAgentThatIsStartingDeniesABlockedKey`, `limit.TestARequestThatAnotherLimitDeniesIsNoDemand` and `limit.TestCostsThatComeAfterTheReplyShowTheDemand`. Envoy itself was not run.
