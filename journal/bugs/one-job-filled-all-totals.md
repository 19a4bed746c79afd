# One scrape job filled the totals of all

**Found by** a tester, on real agents with a real Prometheus. A job with `by=route&top=20` met about 70,000 paths. Then half of all requests failed, and the burn rate of the availability objective stayed 0.

A job with `top` adds up every group, so that a group's total has the epochs in which it was light. All jobs shared one ceiling, past which any job's new groups count as `other`. So the objective's job, which had one group, never got `status="500"`.

Now a job takes at most eight times the room that it leaves, and always has 128 KiB. Only a job that is over its share loses idle series or new groups.

**Test.** `TestJobsWithEndlessLabelValuesLeaveAnotherItsNewGroups`.

**Cost.** One job alone holds a ninth fewer series. With 32 jobs the totals may take 4 MiB more.
