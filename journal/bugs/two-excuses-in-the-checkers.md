# Two excuses in the checkers

**Found by** the review of 78fb152.

In two places a checker had been made to accept more than it should.

**Any 400 excused a 429.** The audit allows a 429 only beside a large read that was being served. A read whose patterns run out of time is such a read, though it ends in 400, so every 400 had been counted.
Now only those count. The planted fault "a read refused beside a bad request" shows it.

**A paused node could give any late answer.** A node that sleeps through an epoch fetches its answer afterwards, so the simulator's checker had stopped demanding that such a node answer by the deadline.
That also let through a total that the node made by itself, late. Now its late figures must be ones that another node had already given. The three planted faults of "a stalled node" show it,
and `TestWhatAPausedNodeCallsFinalStaysFinal` follows such a node through refills, steps of its clock and a clone.

Neither stricter rule found a fault in the agent.
