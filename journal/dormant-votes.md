# Dormant votes wake only beside witnesses

## The problem

Under [the first quorum rule](quorum.md), a voter that had been out of quorums guessed whether its vote had ended. It compared its age with that of the latest quorum that any node in the total had seen.
Testers broke that in six ways, on real agents. Three gave two quorums, and three cost the quorum for one dead node, which be262857 bore. They had two causes.

- **Silence was taken for news.** A node on an empty disk knew of no later quorum, so old votes counted. An agent of be262857 said nothing, which read as a quorum just now, so all votes ended.
- **Dates stood in for facts.** A node that had crashed dated its vote by its write log. At heavy loss, one quorum that a node had missed ended its vote, though nobody had left it out of account.

## The rule

It is in `roster/vote.go`. **A dormant vote counts in no total. It wakes only beside at least half of the electorate in which it was cast, with their memory, none of whom knows that it has ended.** Any quorum that went on had one of those. That is the test of dynamic voting (Jajodia and Mutchler), by counts.

- A vote is dormant once an epoch ends with a total that does not back it, and after a crash. Each node judges its own.
- A vote ends only when a quorum is about to leave its node out of account. In a fleet of up to 64 the roster says whose, and in a larger one dates do. Nodes say so only while they are out of quorums, so a calm total has no byte of this.
- What a witness knows is saved when it changes, an epoch before a quorum acts on it. The node says when, and the agent no longer counts running nodes.
- A run of totals counts from the first that closed after the run began.

The two ages in a summary are gone, with the guess from the write log.

## Options

| Option | Result |
| --- | --- |
| Numbered sets of voters, with joint consensus | Not built. A total has no agreed set of nodes: it has versions, and names go no further than their shard. Electorates that follow each total also dwindle under loss. |
| Read an absent age as unknown | Not enough. An old agent that changes sides would then revive votes. So a small fleet ends none while one takes part. |
| Count names that are present with no vote as absent | Not built. Replacements after a power cut would cost the quorum, and stops that are only heard would still lower the bar. |
| Keep the vote in the write log | Not built. That is a second file on the same disk, and the stops are in the saved state. |
| Witnesses, with two totals to wake | Built. 3 of 1,000 new random schedules had two quorums. |
| **The same, with three totals, and only if waking makes a quorum** | Chosen. Those three pass. |

**Wrong guesses.** We took two totals in a row for proof against one change of side. But a total is open for an epoch and a half, so one node can carry two across. The first rule had that fault too.
We also let newcomers be witnesses after one total, which may have crossed a cut. And a dormant voter that is present must count against a quorum, since it may be deaf.
A stopping node's vote must not count either: its peers have its summary before the close, and one of them took it across a cut.
A tester then showed [three more faults](bugs/a-second-crash-ended-the-quorum.md).

## Checks

`faults.TestNoScheduleMakesBothSidesOfACutQuorums` keeps one cut, and within a few epochs moves, stops, crashes and adds nodes, empties disks, and makes nodes deaf or mute. The first rule had two quorums in 2 of 250 schedules.
At 55 to 85% loss with one death, the first rule lost its quorum in 18 of 100 runs, and this one in none of 280.
It lost 1 of 100 while a node whose vote had ended was never a witness. Now it is one until a quorum has left it out of account.

The simulator saves a changed vote at once only with `SavesVotes`. All older tests keep disks that are up to a minute stale.

## The price

After an outage in which a node has died, the quorum is back three epochs later than before. If all return it is back at once. A clean stop in those epochs can still cost a small fleet its quorum.
An operator is needed if, while there is no quorum, over half of the voters lose their disks or stop for good, and another dies. That looks just like nodes that have moved away from a quorum which runs on.

## What is left

- Witnesses are counted, and not named. A restored snapshot is one, and so is a node that crashes while its disk takes no save.
- Votes end by date, so at heavy loss a node that hears no quorum can lose its vote with an absent one.
- A side that has every node it knows of is a quorum. So two remain if all the voters of one side move to the other on empty disks, and newcomers carry on behind them.
- An agent of be262857 drops these counts from the summaries that it merges. Votes then last as they do in that release.
