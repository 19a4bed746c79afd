# Totals that only grow

The engine came with ccf3dfa. All figures are simulated. Those of the engine before it are in [old-engine](old-engine.md).

## The problem

A total could only be replaced. A latecomer had to defeat the heavier total that lacked it, and each rule for that needed another.
The lab showed the cost once it could aim failures at roles: promise 3 broke in 36 of 320 aimed runs, 38 of 1,000 mixed schedules and 88 of 500
with 1 s epochs. On the real day first was 1.03 s, lag 1.80 s, and bytes 13.2 KB on average and 586 KB at most.

## The options

Only the first was built. The others were rejected on paper, so their costs are estimates.

| Option | Why, or why not |
| --- | --- |
| **A part names the fingerprint of what it adds to**, and each cluster's manifest says who is in. A root adds it only to that very base. | One comparison keeps every node counted once, whoever forwards the part and however often. A revision is the size of the supplement. |
| Waves of parts with time stamps | A node must know which wave took it. A dead carrier leaves that unknown, and then neither sending again nor staying silent is right. |
| Every manifest goes to the roots | A root could add any node alone, but would hold the fleet's whole membership each epoch. |
| Any node may extend a total | No failover, but every latecomer forks the total, and forks cannot be merged. |

Totals are ordered by the nodes that they count. A root that was cut off can still hold a heavier one that lacks connected nodes, so at the end
a majority of regions seals one, and a seal doubles its weight. That replaced the 13 s hold.

## Wrong guesses

- **That a node can always ask what the total lacks.** A chain of six slow links takes 4 s each way. With feedback alone 15 to 100% of such epochs
  ended short, by shape. Flooding parts over slow links brought that to 0 of 432.
- **That a lost manifest means a lost node.** Recounts fired in epochs that were whole, and took 3 s. A cell now needs a child whose part was not
  acknowledged on time. A root needs a region that offers more than the total's row: with 30% of nodes dead, that took the wait from 5.2 to 2.2 s.
- **That a recount may reuse old parts.** They rested on the manifest that was lost.
- **That votes prove that a root is connected.** Deaf roots collected old votes and sealed short totals. A carrier now votes only while witnesses answer it.
- **That regions agree on the first root.** In a mass stall they forked the total among three. Following the last maker took mean bytes from 81 to 35 KB.
- **That a late message means a slow link.** A process that wakes from a pause finds every message late. Two slow peers also passed for a slow network.
- **That a restarted carrier still carries.** It acknowledged hints meant for the process before it, so nobody stood in.
- **That a region is small.** With one region across the world, distant members looked like 200 ms of queueing and stretched every wait.
  With 1 s epochs, nodes then had no answer at all. A round trip that repeats while another peer shows no queue now counts as distance.
  Without that second condition a standing queue passed for distance too, and overload came back.
- **That supplements always have time.** With 1 s epochs two supplements race for one base, and the loser's second try is too late. The maker now
  starts afresh from the regions' whole parts when those count more. Over 333 schedules, failures went from about 22 to 19: hardly a gain.

## What is not solved

The liveness half was meant to be one rule. It is eleven, each with a script that is meant to fail without it (since f794e8e the one for floods does not), and [overload](overload-and-narrow-links.md) added two more conditions.
Promise 3 still breaks in rare schedules, and the busiest node misses its target threefold or more; [the manual](../docs/contributing/performance.md) has the counts.
The bytes are those of roots and stand-ins that answer every region's polls, votes and offers. For mute roots they were mostly envelopes (177 KB),
revisions (153 KB) and whole totals (94 KB), of 619 KB.

797e6df moved the three tests of that ceiling to benchmarks, as speed targets. An independent review held that they are fault tests, so 1159b2c
put them back, failing. [The busiest node](the-busiest-node.md) has how they came to pass.
