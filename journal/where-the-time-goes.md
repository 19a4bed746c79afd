# Where does the main job's time go?

## The questions for a cluster

One machine holds 3,500 agents at most, with no distance between them. So these need many machines:

1. With fixed budgets and cheap joining, do 20,000 agents that start together hold their epochs? Those of ac96335f held 6 of 24.
2. In which phase does an answer wait, and what are the machines doing meanwhile?
3. If 20,000 hold, what stops 200,000?
