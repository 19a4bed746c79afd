# Nobody resolved an alert after a reboot or a canary

**Found by** the check that opened this round, on real agents.

The webhook's last word stayed `firing`, while no status listed the alert.

A sender took the alerts of other rules only when it began. A canary that began before the alert did never had it. And an alert that a cut-off node raised was only in that process.

Now senders look in each epoch for rules that have lost their senders, and take their alerts. A sender also saves the alerts that no majority has had, in the data folder's `alerts`, and hands them over after a restart or a long pause.

The first version looked for them in the node's past answers. That passed the unit test, whose machines kept their answers. A real agent starts with none, and later gets the majority's.

The cost: one small file, written when such an alert comes or goes. If every sender of the side loses its disk or stays away, a webhook still hears no end.

No design can mend that. These two histories give the remaining nodes the same input:

1. A cut-off side pages with some labels, and all its senders are lost with their disks.
2. It is lost without having paged.

Only the receiver knows the labels, and a webhook cannot be asked. To page only once a majority knows would silence every site that is cut off.

The tests are `alert.TestACanaryEndsTheAlertsOfTheRulesThatItReplaced` and `TestANodeThatPagedAloneEndsThatAfterARestartOrAPause`.
