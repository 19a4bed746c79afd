# The last survivor

**Found by** the simulator's random schedules. It is open.

**How it showed.** `fuzz --mode restarts --seed 9376035`: of 87 nodes, 77 leave and nine are stopped, while eleven are cut off from 0.4 s before the close until 4.4 s after it. The survivor's answer lacks four that had confirmed readings.

**Cause.** Not traced. A node knows only some of a fleet of that size, so those behind the cut may never have heard of the one that stays, and the peers that could have told them have gone by the heal.

**Fix.** None has been tried.

**Test.** `TestNodesThatStopInACutFindALoneSurvivor` in `lab/faults` is expected to fail.
