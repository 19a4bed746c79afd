# A total of zero from no node

**Found by** the review of 78fb152.

**How it showed.** Nine agents with 600 series each all restarted a few seconds after a close. The final answer said 9 of 9 nodes and gave a total of 0, where 21,600 had been
confirmed. Its status was `partial`, but no field said that anything was lacking, and Prometheus's page gave a coverage of 1.

**The cause.** The new processes sat the epoch out, recounted its stripe, and so made a total that counted no node. `labelled_counted` and a metric's `counted` state such a
shortfall, but in both 0 means "the same nodes as the answer".

**The fix.** A stripe that counts no node has no figures. A read that needs it is `not converged`, as when it cannot be fetched, and a window leaves its epoch out.
Every reply goes through one function, so the API, the commands and Prometheus's page all follow. The two fields can then never be 0.

Making the fields pointers was weighed. It breaks every Go program that reads them, and still prints a sum of 0 that nobody measured.

The other fields in which zero means "absent" were read through. One had the same fault: a metric that none of its stripe's nodes reported had no `count` and no `coverage`,
the form of a group whose nodes are unknown. It now has both, as 0.

**Tests.** `TestMetricsFromNoNodeHaveNoFigures` and `TestAMetricThatItsNodesDidNotReportStatesThat`.

**Cost.** For such an epoch, a read that names no metric also withholds those without labels. `metric` or `held_only` still gets them.
