# A lone node whose clock came back

**Found by** the simulator's random schedules: `mixed` 9700503.

**How it showed.** Three nodes of four crashed. The last one's clock stepped back by 39 s, and forward again 5 s later. It gave no answer from then on, and said that it had not reached a peer yet.

**Cause.** Every step makes a node forget that a peer has agreed with its clock, and it takes part only once one has.

**Not fixed.** The node could trust a clock that is back on the time which a majority last vouched for. It would then confirm writes after a step with no witness at all, which is new, and a mistake there would put readings into the wrong epoch.
Today it confirms none and gives no figures, so we left it so.

**Test.** `TestTheLastNodeAnswersAgainOnceItsClockIsBack` is expected to fail.
