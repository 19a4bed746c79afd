# Do 20,000 real agents get their answer in 1.5 s?

## The questions for a cluster

One machine holds 3,500 agents at most, with no distance between them and with equal cores. [The last run](where-the-time-goes.md) waited for slower machines and for retries, so these need many machines:

1. With the cheaper agent and the new rules for retries and parents, what is *first* on [the dense day](dense-days.md), beside the code without them and ac96335f on the same machines?
2. With 1,250 agents' folders on one real disk, do the epochs hold, and are the windows exact and final?

Sixteen machines of eight cores are the fewest that hold that day.
