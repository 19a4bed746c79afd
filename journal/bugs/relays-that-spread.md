# Relays that spread

**Found by** the simulator's random schedules: `mixed` 9220267 with series.

**How it showed.** A star of 247 nodes, with a few slow spokes and 36 crashes, healed 5.5 s after a close. In the next two seconds most nodes [relayed](relays-along-slow-links.md). That epoch took 1,700 KB a node, and 43 MB on the hub. No figure was wrong.

**Causes.** A relay made relays of all its upstreams. After a heal each node has about three quick bridges, so that reached 155 nodes in one stripe, and bridges that lead in circles kept it going. Each sent every upstream all its parts.

A message that asks a peer to send everything again was also replaced by newer news, which repeated the request. The peer obeyed each copy, and what it sent was cause for more news. One pair exchanged 89 KB every 10 ms.

**Fix.** Relaying passes only to parents, mates and slow bridges. A request for a reset keeps its own message until that is acknowledged or spent.

| Tried | KB a node in that epoch | Busiest, MB |
| --- | --: | --: |
| Nothing | 1,706 | 43 |
| One message for each reset | 1,366 | 39 |
| That, and a ceiling on what one peer is flooded with | 1,332 | 40 |
| That reset, and no quick bridge but the one that brought the total | 495 | 21 |
| **That reset, and no quick bridge** | 359 | 20 |
| No relays at all, for comparison | 313 | 12 |

**Cost.** None measured. Of 300 fleets in five kinds of slow chain, 49 broke promise 3, against 50 before. On the starved day 70 of 80 epochs were whole, as before.

**Tests.** `TestRelayingSpreadsOnlyOverBridgesThatAreSlow` and `TestAResetIsAskedForOnceThoughMoreNewsFollows`.
