# Does the dense day hold at 100,000 and 200,000 agents?

## The questions for a cluster

One machine holds 3,500 agents, with equal cores and no distance. [The last runs](twenty-thousand-agents.md) lost epochs to failed writes and to machines that lose CPU to other tenants, which it cannot show.

1. Now that the driver has priority and a starved agent decides on a write in time, do 20,000 agents hold their epochs, with folders in memory and on real disks? That takes 16 machines.
2. If so, do 100,000 on 80 machines, and then 200,000 on 160? If not, in which phase do they wait?
3. With so many machines, some always lose half their CPU. Does it help if their agents [step aside](slow-hosts.md#stepping-aside)? That takes two builds on the same 80.
