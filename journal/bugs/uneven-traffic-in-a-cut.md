# Uneven traffic passed its rate in a cut

**How it showed.** A tester sent 65% of a flood to one region of four, and cut that off. The key got 1.4 times its limit all through the cut.

**The cause.** Each side took the higher of its share by traffic and its share by nodes, and those add up to more than one. A key that was paying off a debt had few usual admissions, so each side also took the other to leave nearly everything.

**The fix.** A key that wants more than its rate is split by its usual admissions. The share by nodes is only for traffic that has moved: it is capped by the side's part of the key's peak demand, unless the side had next to none of the key's traffic. Without that exception, a tester's waiting workers that left a lost site got a tenth of their rate.

The new test showed two dips at the heal, to 0.82. The smaller side's last epoch was charged to the larger side's share, and is now left out. A side with none of a key's traffic had a share near zero, which the other side then applied. It now keeps the share that it had.

**Test.** `limit.TestUnevenTrafficIsHeldThroughACut`. Without the fix its floods have minutes of up to 2.1.
