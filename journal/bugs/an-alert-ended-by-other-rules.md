# A node with other rules ended an alert

**Found by** the check that opened this round, on real agents.

The only node with a rule restarted, and a node with unrelated rules resolved its alert.

When a set of rules had no sender, the others took it to have been replaced, and ended its alerts at once.

Now they take over only when no node has gone since the alert last held, or after an hour.
The first version passed its unit test and failed on real agents. A node that stops is counted once more, without its lot, so nobody seemed to be missing. Such an answer now counts as one with a node gone.

The cost: in a fleet that always lacks some node, the alert of a rule that was deleted or relaxed is resolved up to an hour late.

The test is `alert.TestOtherRulesDoNotEndAnAlertWhoseSenderIsAway`.
