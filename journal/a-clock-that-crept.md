# A clock that crept

**Found by** a tester, on real agents.

**How it showed.** A node's clock took two steps of 0.35 s, two epochs apart. It was then 0.7 s off, and yet confirmed writes and was counted for the ten epochs that were watched. It listed no problem, and `status` showed an offset of 0.35 s. One step of 0.7 s makes a node sit out.

**Cause**, from reading. Each majority's total vouches for the clock anew, so each step is measured by itself. A single measurement that disagrees is dropped without a poll.
The limit that remains is that peers refuse a datagram from over 0.75 s ahead.

**It is open**, and has no test. No node is counted twice, but that node's epochs begin and end 0.7 s from the others'.
