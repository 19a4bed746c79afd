# Stoppers that knew no survivor

**Found by** the simulator's random schedules: `fuzz --mode stops --series 600 --stripe-bytes 0`, seed 7000760.

**How it showed.** 136 of 137 nodes stopped for good, in two waves. The one that stayed lacked the confirmed writes of two.

**Cause.** A stopping node offers its readings to the peers that it knows. In a fleet of over 64 that is not all of them, and every one that it knew was stopping too.

**Fix.** A stopping node that has met ten stopping peers for each that stays tells those ten of the one.

**Test.** `TestOneNodeTakesTheReadingsOfAllTheOthers`.

**Cost.** One short datagram for each stopping peer, only when nine in ten stop. 78fb152 takes the new note for a refusal, which it also is.
