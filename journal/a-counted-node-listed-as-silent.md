# A counted node that was listed as silent

**Found by** two testers, on real agents under random faults. It is open.

**How it showed.** In 2 of 1,307 lists, `/v1/missing` called a node `silent` that had stopped, and that the answer counted. The answers were right.

**What failed.** It did not recur in 21 aimed trials, nor in 300 simulated fleets with churn. So the cause is not traced, and it has no test.
