# A page was lost to a stale alert

**Found by** the check that opened this round, on real agents.

The status said that an alert fired, and the webhook's last word was `resolved`, for up to an hour.

Senders forget a resolved alert after five minutes. A node that had been cut off for longer still had it as firing and told, and so did the last note of rules that were later put back. That copy replaced the pending alert of the next incident, which then seemed to have been sent.

Now an alert is sent again when its rule holds after a break longer than that memory, and when its side becomes a majority. Rules that are put back first drop the alerts that later notes show as resolved.
Senders also read the notes of other rules, and repeat an alert that those have called resolved.

Letting the pending alert win was rejected. If it never fired, nobody would resolve the old one.

The cost: a repeat now and then, and an alert that returns from a long cut may fire before its `for` is up.

The tests are `alert.TestAnAlertThatACutOffNodeKeptIsSentAgain`, `TestRulesThatArePutBackPageAgain` and `TestAnAlertThatOtherRulesResolveIsSentAgain`. `TestTheLastWordIsTheTruthAfterLongFaults` failed on 1 of 40 seeds before the fix.
