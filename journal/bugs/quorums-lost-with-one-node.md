# Four of five nodes had no quorum

**Found by** a tester, on real `--ephemeral` agents. After one death, no minute turned final until an operator forgot the node. be262857 recovered each time.

| Before the death | Cause |
| --- | --- |
| A power cut that one machine outlasted by five epochs | It dated its vote at its crash, and so told the rest of a quorum that never was. |
| No datagram passed for eight epochs, and one agent was be262857 | Its summary has no age of a quorum, which read as 0. |
| 70 to 76% of datagrams were lost | Each rare quorum ended the votes of the nodes that had missed it. |

**Fix.** A vote ends only when a quorum leaves its node out of account, and silence ends none. See [dormant votes](../dormant-votes.md).

**Tests.** `faults.TestANodeThatCrashesLateInAnOutageEndsNoVotes` and `faults.TestHeavyLossAndOneDeathLeaveAQuorum`. The simulator runs one release, so the second case was checked on real agents only.

**Cost.** The quorum is back three epochs later.
