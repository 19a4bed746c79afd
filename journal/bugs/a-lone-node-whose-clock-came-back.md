# A lone node whose clock came back

**Found by** the simulator's random schedules: `mixed` 9700503.

**How it showed.** Three nodes of four crashed. The last one's clock stepped back by 39 s, and forward again 5 s later. It gave no answer from then on, and said that it had not reached a peer yet.

**Cause.** Every step makes a node forget that a peer has agreed with its clock, and it takes part only once one has.

**Fix.** At a step the node keeps the time that it leaves, if peers had confirmed it and none disagreed. A clock that steps back to within 0.25 s of that time is confirmed again, unless a peer has shown another time meanwhile.
It is then as good as a clock that never stepped. The node still sits out the open epoch, and still polls its peers.

The majority's last total would not do as that time: a machine that has stood still is on it by its own clocks, though peers have found it wrong.

**Tests.** `lone_clock_test.go` in `lab/faults`.

**Cost.** None was found.
