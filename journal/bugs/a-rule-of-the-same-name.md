# A rule of the same name ended an alert

**Found by** the check that opened this round, on real agents.

Adding a rule above another of the same name and labels resolved that one's alert.

Such rules got consecutive ids, in the order of the file. Now they have one id and share their alerts, as they do at a receiver. Each keeps its own `for`.
Putting the expression into the id was rejected, since an edit would then end the alerts.

The cost: such rules are all evaluated whenever one is due, and share the longest `keep_firing_for`. At the upgrade, the alerts of all but the first of them start over once.

The tests are `alert.TestARuleOfTheSameNameComesAndGoes` and `TestRulesOfOneNameEachWaitTheirOwnTime`.
