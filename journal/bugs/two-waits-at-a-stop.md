# A stopping agent named either of two waits

**Found by** `TestARequestThatWouldNotCountIsToBeSentAgain`, which failed once on a busy host.

An OTLP request that a stop caught in the queue was told to come back in a second, and one that had its turn was told to wait for the next epoch. Which it was depended on the scheduler.
The early retry meets a new process that sits out the epoch, and uses up one of an SDK's few tries. Both now get the later time. The test is unchanged.
