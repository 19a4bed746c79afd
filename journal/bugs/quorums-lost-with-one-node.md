# Four of five nodes had no quorum

**Found by** a tester, on real `--ephemeral` agents. Both cases are open. The four report `no_quorum`, and no minute turns final until an operator forgets the fifth.

**During an upgrade.** One agent is still be262857. No datagram passes for eight epochs, and a node dies. The fleet recovers if the old agent runs on for `--forget-after`, and not if it is upgraded first. A fleet of either release alone keeps its quorum.

By the code, an old agent's summary has no `Votes.Lull`. That reads as 0, a quorum in the last epoch, so each new agent takes its dormant vote for ended. A value for "unknown" should mend it. There is no test, since the simulator runs one release.

**At heavy loss.** 70 to 76% of datagrams are lost for 30 epochs, and a node dies in the 20th. That struck 3 of 6 runs, and none of 5 at 40 to 60%. be262857 recovered in 3 of 3. It was not traced. Probably totals reach only some voters, and the votes of the rest end.
