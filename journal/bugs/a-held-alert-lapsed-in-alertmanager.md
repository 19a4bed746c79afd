# A held alert lapsed in Alertmanager

**Found by** a tester, with a real Alertmanager. The slow node crashed, so its alert was held. After an edit of another rule, Alertmanager ended it in ten minutes, and no agent showed it. It also ended when the slow half of a fleet crashed.

**The cause.** An alert that is left to other senders was neither resolved nor repeated, and Alertmanager takes silence for the end. An edit leaves it to the old rules' senders while any node is gone, and so does a side that has no majority.

**The fix.** It is repeated for the hour of its hold if the nodes that are out of sight are no majority, since they cannot have resolved it. A longer lease was rejected: it would delay the rule that tells of a silent fleet by an hour.

**What is left.** A side with under half of the nodes stays silent. A crash of the others looks like a cut beyond which they have resolved the alert.

**Test.** `alert.TestAHeldAlertIsRenewedUnlessOthersMayHaveEndedIt`.

**Cost.** In an even cut, an alert whose cause has gone stays in Alertmanager until the heal, for up to an hour.
