# A slow webhook's last word was out of date

**Found by** a tester, with ten rules and a webhook that took 5 s for each request. An alert's "resolved" arrived 0.1 s after its newer "firing", and nothing followed.

**The cause.** A sender made all its requests in one epoch, posted them in turn, and told the others of none until the last had ended. A spare sender then began a queue of its own, which was never checked against what had happened since.

**The fix.** A sender makes one request at a time, from the state as it is then, and notes each delivery at once. If an alert changed while its request was under way, that sender says it again, whoever else has.

**Test.** `alert.TestARequestThatArrivesLateIsNotTheLastWord`.

**Cost.** At most one more request for a change that meets one under way.
