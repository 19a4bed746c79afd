# Costs after slow replies swung

**How it showed.** Behind a mock of Envoy, a tester's key was charged after replies of 15 s. Its minutes were 0.06 to 1.63 times its rate.

**The cause.** Denied requests have no cost, so a charge was scaled up by the share that passed. That was the share at the charge, and not the one that had admitted the request. And the balance was paid back faster than its effect could be seen.

**The fix.** The agent remembers the share and the time of each question, and takes a charge to be the oldest one's. Reports carry the lag, and the root takes two more epochs to pay back for each epoch of it. In the simulator, replies of 30 s now give 0.95 to 1.03 from the sixth minute on.

**Rejected on paper.** Charging a key's mean cost in advance would remove the lag, but a reply that costs nothing looks like another question, and would be charged too.

**Tests.** `limit.TestARateThatIsChargedAfterSlowRepliesIsHeld` and `limit.TestCostsThatComeAfterTheReplyShowTheDemand`.
