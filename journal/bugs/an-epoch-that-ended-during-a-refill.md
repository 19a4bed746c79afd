# A history lacked the epoch that became final while it was fetched

**Found by** `recall.TestOnRealProcesses`, now and then.

**How it showed.** `/v1/history` on a node that had just restarted listed one epoch in `lacks`, in a healthy fleet. Asking again got it.

**Cause.** A refill asks for the epochs that are final when it begins, and the reply says what is lacking when it ends. A node that is back too late to be sent an epoch's total
lacks that epoch if its deadline falls between the two. The same happens just after a deadline, if peers' clocks are a little behind.

**Fix.** A caller whose refill began too soon for a lacking epoch waits until every peer has archived it, and then for one more refill. The whole wait is still at most 10 s.

**Test.** `TestAHistoryThatIsAskedForAroundADeadlineIsWhole`.

**Cost.** Such a request takes up to 3 s longer, and one more refill.
