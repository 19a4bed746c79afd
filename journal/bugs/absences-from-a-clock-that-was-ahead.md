# Absences from a clock that was ahead

**Found by** an independent test of the core. It is **open**, and no fix has been built.

**How it shows.** All clocks are an hour ahead for 40 s, and are put right. A node is then cut off for a minute. That minute is `final` at 900, and grows to 1,000 after the heal.

**Cause.** After the jump each node says that it sat out the epochs between. Those rows stay, and cover its id when those epochs really come.

**Left to try.** A node whose clock comes back could claim those epochs under a new number for its disk, so that only its real rows pay them. A stop within that time would have to withdraw the rest, or they would stay owed.

**Test.** `TestACutOffNodeIsOwedAfterAllClocksHaveBeenAhead` is expected to fail.
