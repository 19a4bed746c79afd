# Alerts by lot

A page needed a Prometheus, which is what a cut-off region cannot reach. So agents had to evaluate rules. But 200,000 of them have the same flags, any may die, and a side may be one node.

## Who sends

Only the last design was built. The others fail on paper.

| Lot | Why not |
| --- | --- |
| A node sends if its hash is under 3 in the number counted. | A side has no sender 5% of the time, and nearly always if few agents have the flags. |
| The root and its deputy send. | They may lack the flags, are the busiest nodes, and change every 64 epochs. |
| A gauge carries the tickets, and its minimum wins. | It would show among the users' metrics, count as feeding, and be kept for 35 days. |
| **The headline carries tickets, and a merge keeps the lowest three.** | |

Each total then names exactly three of the nodes that it counts and that have the rules. That costs 27 bytes, and no datagram. In a model of 200,000 senders that merges their real tickets, an alert cost one request to fire and one to resolve.

There is a lot for each set of rules and URLs. With one for all, a rule that only some agents have would be evaluated only by luck.

## How a new sender knows the alerts

It could replay the last hour's answers. But it cannot replay what was delivered, nor fetch labelled figures from across a cut, and a node with no rules could show nothing.
So the lot also carries one sender's state, as deflated JSON. One alert makes the lot 232 bytes. The ceiling of 2 KB held 166 alerts with a random 16-digit label each.

Recorded series are computed when they are read, for the same reason. A store on each sender would be empty on the next one, and an average over it would end an alert.

## What the tests found

- A slow node that was cut off alone made the rest resolve its alert, an epoch before the node fired it again. The first design held alerts only for whole regions, so that a dead sender would not hold every alert for 20 minutes. What tells the two apart is whether the rule ceased to hold in the very epoch in which the nodes went.
- After a heal, all three senders posted a resolve that the cut-off side had been unable to. Their turns ran from when it was due, which was long past. They now run from when they heard of it.

In one run, 24 real agents on two cores wrote 1,600 series each in 4 s epochs, at 10% loss, and 18 had the rules. Five alerts went through 13 rounds of kills, stops, pauses and cuts with no false resolve. They cost the webhook 15 requests: 3 to fire, and 12 from sides that had just split off.

## Memory

Kilobytes after 150 s, for three idle agents of each build, with no peers:

| Build | Resident | Private |
| --- | --- | --- |
| 491931f | 21,728 to 21,996 | 4,812 to 4,892 |
| With PromQL | 23,352 to 23,748 | 4,820 to 4,964 |
| With `rulefmt` and `template` too | 26,268 to 26,600 | 4,852 to 5,012 |

`text/template` calls methods by name, so the linker keeps every exported one, and the program grew by 4.2 MB of code and tables. An executor of our own would avoid that, but would not run every template that Prometheus does.

The growth is all pages of the program's file, which the kernel maps around each one that the start touches. We tried unmapping the code once the agent has started. That frees no memory, since the pages stay cached until the kernel needs them. In fleets of six:

| Agent | Resident | Private |
| --- | --- | --- |
| With PromQL, as above | 23,784 to 23,944 | 5,020 to 5,188 |
| Unmapped, with no rules | 22,416 to 22,864 | 4,988 to 5,264 |
| With the shipped rules: the three smallest | 22,668 to 23,048 | 4,940 to 5,320 |
| The other three, presumably the senders | 25,948 to 27,260 | 6,304 to 7,424 |

Unmapping the read-only data too gave 19,400, but would undo a dynamic loader's relocations.
We took the unmapping out again, since it only lowered the figure. So an idle agent misses its target of 25 MB by about 1.5.

Prometheus's `rules` package was not tried. Its alerts' state cannot be merged with another sender's.
