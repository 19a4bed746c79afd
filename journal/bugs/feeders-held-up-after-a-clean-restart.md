# Feeders held up after a clean restart

**Found by** the audit's deploy of 125 agents on four busy cores.

**How it showed.** Each came back on its own disk, and 39 then refused OTLP with 503 for two minutes.

**Cause.** A process that started on an empty disk asks the roster whether its name ran before. The roster stopped being sure whenever it missed a total, as on any busy host.
A stop in the process's first 15 minutes saved that doubt, and the next process waited for the rows of a predecessor that had never been.

**Fix.** The roster stays sure once it has settled a majority's total with all its region's names. It doubts again only if the region turns out to have more nodes, as when the old fleet finds seeds on empty disks.

**What is left.** Two deploys of 170 agents then had no such wait. In one of 1,000 on an overloaded machine about 50 still had. Probably those had never been sure, which we did not confirm.

**Test.** `TestMissedTotalsCastNoDoubtOnWhatRanBeforeTheProcess`. Three scripted fleets did not show it: a calm node compares its names again within milliseconds.

## A flag that the audit caused

`TestShortAudit` once found a node's OTLP histogram `incomplete` in every epoch, on an overloaded machine. Its exports each cover a tenth of an epoch, and after a stall two can adjoin.
To the agent that is a sender on a quick timer, whose silence it then flags for five minutes. A lone agent did so for exports 0.2 s apart, and not for 0.1, 0.3, 0.4, 0.6 or 2 s.
The audit now keeps them three tenths apart. That record was not kept, so the cause is inferred.
