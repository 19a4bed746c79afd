# `--check` passed ports that the start refused, and a stream lost its place

**Found by** a tester, on real agents.

`agent --check` always took other ports, since a running agent holds its own. So it passed a port that needs a privilege, one port in two flags, and a stray `/` after a port.
It now takes the real ports for a moment, and others only if those are in use. The test is `TestACheckRefusesWhateverTheStartWould`.

A node's clock was two hours ahead for 20 s. Its stream told of 365 epochs that were yet to come, and from then on of no epoch that the node had missed, since its place only ever moved forward.
Now so long a gap is believed only with an answer, and the place goes back to the last answer when the clock does. The test is `TestOnlyEpochsThatEndedUnheardArePassedOver`.

**Cost.** A check holds the agent's free ports for a moment.
