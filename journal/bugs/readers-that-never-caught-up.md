# Readers that never caught up

**Found by** the audit of 1,000 labelled agents, on real agents.

**How it showed.** A rolling deploy saturated the machine. With 300 agents on 8 cores, readers then had no labelled metrics in any of the four epochs after the scale-in, though half of the load had gone. The agents sent 500 to 700 KB each in an epoch, against 130 before.
78fb152 had the same fault in the simulator. On real agents it recovered after three epochs.

**Cause.** Three things fed each other.

- A stripe's root gave all its long messages equal turns. Readers that missed a layer went straight to it, and it took them on. One root had 86 transfers of two symbols a round trip each, and none finished in 15 s. So no reader could serve another, and the next epoch began behind these.
- A node that is late may send 2.5 datagrams a second beyond its channels. Asks about the past waited for that in their thousands, in front of the requests for layers.
- An ask that had never left passed for a silent peer. A search then asked the next, up to 64 in each of seven regions, and turned to proxies, which did the same. 150 agents began 200,000 asks in 5 s. The proxies were new since 78fb152, which is why it had got worse.

**Wrong guesses.** The backstop, which added under 3 KB a node. The pacer's rate, which was hardly ever cut: the host's late timers were the limit. A deploy in the simulator showed nothing until its readers also asked for windows. The asks alone were not the cause: with only those bounded, the simulated fleet stayed as it was.

**Fix.** A node that is short of CPU, or has over eight long messages for a link that queues, sends the oldest first, and layers before records. Once it owes 500 KB of layers it passes readers on to those that it serves.
Asks about the past have a reserve of their own. While one waits for it, no search asks further and no proxy is used.

**Tests.** `TestReadersOfSeriesRecoverFromADeployOnBusyHosts` in `lab/faults`. Without the fix 2 of 6 such fleets never recovered, and with it all did.
`TestACrowdOfLongMessagesOnALinkThatQueuesArrivesOneByOne` and `TestAsksAboutThePastLeaveTheReserveToOthers` in `link`, and `TestSearchesOnAStarvedHostAskLittleMoreThanCanBeSent` in `recall`, where 48 fetches made 3,419 asks and now make 445.

**Cost.** A late node may send 2.5 more datagrams a second. A read of the past waits behind layers, and on a starved host it follows no chain of regions.

## A root whose rate fell

The same test failed again after a change of draws, with 4 of 120 final answers lacking their series. A log of requests showed the root taking 10 s to send its first copy of a layer of 160 KB.
Waits for the CPU made its round trips long, so it took them for a queue and cut its rate. Replies to reads already allowed for twice the node's lateness, and a starved node's layers now do too.

The log also showed four readers that had promised the layer to one another. So we tried passing a retry only to readers that the node itself serves. That was no better, and is not in the product.

| Five draws of two fleets | Failed final reads from the deploy on | The slowest reader after the scale-in, worst draw |
| --- | --- | --: |
| Before | 98, 24, 17, 4, 2 | Failed |
| **A starved node allows for its lateness** | 3, 8, 8, 4, 2 | 4.3 s |
| Retries go only to served readers | 196, 20, 12, 6, 2 | Failed |
| Both, on any node | 22, 5, 33, 1, 5 | 4.9 s |

The test is `link.TestWaitsForTheCPUDoNotCutALayersRate`.
