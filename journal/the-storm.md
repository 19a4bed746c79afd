# Why do 100,000 agents have a storm after their first fault?

## The questions for a cluster

One machine holds 3,500 agents, with equal cores and no distance, and the simulator does not show the storm.

1. In which phase does an epoch with crashes wait, level by level, on hosts that lose CPU to other tenants? 10,000 agents on 16 machines can show that, and they try the scripts.
2. What do the root, its gateways and the regions' heads do in the storm? Only 100,000 agents have had one, on 160 machines.
3. Do the fixes remove it, on as many machines? Only if those hold are 200,000 worth running.
