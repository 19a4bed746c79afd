# What do large fleets of real agents do on 0.2.0?

## The questions for a cluster

One machine holds 3,500 agents, with equal cores and no distance, so it cannot answer these.

1. On [the dense day](a-hundred-thousand-agents.md) of 20,000, how does this release compare with ac96335f and 49d829f, taken in turn on the same 16 machines?
2. Through a cut site and a machine's power cut, on real disks, are its windows exact and final? No large run has had either fault.
3. At 100,000, on 80 machines, do minutes now turn final, and do epochs hold with the new rules for retries and slow hosts? Only if they hold are 200,000 worth running.
