# A side that had missed the newcomers

`fuzz --mode short --thorough=false --seed 11` failed at 0d6794ca: a node expected 33, two epochs after the fleet had counted 34.

We suspected the roster, and logged every total that the node got. The fleet was starting, and a revision at 3.818 s was the first to count the 34th node. The node was cut off at 3.974 s, before that had reached it.
The cut ended at 4.980 s. At the close, 19 ms later, it gave its own side's answer: `partial`, 1 of 33. In a fleet of 33 it would have had the same input.

So the checker was wrong. It took a node that is connected in one epoch to know the answer of two epochs before.
It now waives that for an early, partial answer that counts only nodes which were cut off from before that epoch's deadline until near the close. What the node itself has seen still binds it.

Holding a side's first answer back would not help, since the next datagrams may be lost too.
