# Nodes await themselves after a change of epoch length is undone

**Found by** an independent test of the operator's tools. It is **open**. No fix has been tried, and it has no test.

Four agents ran with epochs of 5 s, then of 2 s for 40 s, and then of 5 s again, on the same folders. Most then reported `name_reused`, and later minutes were exact but stayed owed. A `leave` exited with 0, and answers were still `partial` 170 s later. That was so in 3 fleets of 3.

The likely cause is that the roster's state outlasts the change, while each length has its own log. So the roster has seen the name run at a time of which the log knows nothing.
