# Addresses, NAT and small MTUs

## The problem

An agent guessed its address once, at its start: the one that routes to a seed, or else the first interface's. Peers replied only there. Five ordinary hosts defeated that:
a new DHCP lease, an IPv6 temporary address that expires, a service address on every host's loopback (with a slow resolver, or on a seed that knows its own name as 127.0.1.1),
and seeds that gain AAAA records while some hosts have no IPv6. In some of these the rest said `converged` without the lost nodes. A node behind a NAT never joined.
Where packets of over 1,220 bytes vanished, labelled totals ended short, traffic grew over forty times, and nothing was reported.

The three were designed together, since each asks the same thing: by which way does a datagram get to that process?

## Finding the address

| Option | Why not, or why |
| --- | --- |
| A better guess, made again from time to time | It mends the five hosts, and not the sixth. Nothing on a host tells it of a NAT or a firewall. |
| Take the source address that a peer sees, as STUN does | Behind a NAT that keeps ports, or a stateful firewall, the address looks right and the asked peer's replies get through. Only strangers fail. |
| Have a third node call back | In a small fleet the node has already sent to every third node, and after a restart the holes of the last process are still open. |
| **Have the asked peer call back from a new port** | No hole admits that *knock*, in a fleet of any size. It costs one more datagram for each hello. |

Only the machine's own addresses are tested, and those at which it is called as a seed. A translated source address is never taken. A NAT that filters by address alone would let the knock in, and keep strangers out.

Loss must not make a guest, so silence counts for nothing. Only a welcome that comes without its knock does, and it takes twelve in a row.
A firewall may admit only port 7479 at both ends. Then no knock ever comes, and the seeds would become each other's guests. So only a peer that is itself known to be reachable can be a host.

At first any peer's knock proved an address. Behind one NAT with a seed or a forwarded port inside, neighbours then kept proving each other's private addresses, and the fleet split for minutes with no fault on any path.
The simulator, which gives each node a NAT of its own, could not show that. Now one peer's failure outweighs all others' success, and only that peer can undo it.

A node begins by believing its best guess, so a fleet with no NAT joins as fast as before, and the knock takes the place of the old welcome.

## Reaching a node behind a NAT

The tree alone needs little: a child speaks first, and its parent can reply to the source. But a layer of series comes from whichever node holds it, a record from the end of a chain of passes, and two clones call each other.

| Option | Why not, or why |
| --- | --- |
| Reply to the source, and change each of those protocols | Every later protocol would have to know of NAT too. Two clones behind NATs could not talk at all, and would both confirm writes. |
| Route by id to the node's neighbours | The address never changes, but each datagram takes several hops through tables that may be stale. |
| Punch holes | It fails for NATs that give each peer another port, so a relay is needed anyway. |
| **The address is a host's, with a tag** | It can be passed on like any other, and takes one hop. The first reply opens the direct way. |

Only the last was built. Above the link there is one rule: contacts are reachable. Parents, bridges, relays, adopters, holders and keepers are all drawn from contacts.

The tag is the boot. A tag made from the private and the public address would outlast a restart, and save the new process a search for its "clone", which is 3% of the bytes on the real day.
But two clones behind one carrier's NAT could then share it, and lose confirmed writes.

A guest's parents are the nodes nearest to its own id, and not its cell's two carriers. That spreads the guests over all reachable nodes, at the price of one more level.
They do not make their parents gateways, which send straight to the top of their region: thousands of sites would crowd it.

## What each part gains

These are `bench --nodes 1000 --seed 5`. With `--nat 0.8`, four nodes in five are behind NAT, and so are two regions in five as a whole. Each NAT takes new ports every two minutes.

| Day | Fleet | First answer, p99 | KB a node | Whole epochs |
| --- | --- | --- | --- | --- |
| ordinary | before | 0.34 s | 2.34 | 5 of 5 |
| ordinary | no NAT | 0.33 s | 2.35 | 5 of 5 |
| ordinary | NAT | 0.55 s | 2.94 | 5 of 5 |
| real | before | 0.73 s | 9.14 | 5 of 5 |
| real | no NAT | 0.56 s | 9.18 | 5 of 5 |
| real | NAT, first try | 1.30 s | 25.46 | 5 of 5 |
| real | NAT | 1.08 s | 11.61 | 5 of 5 |

The waits on the real day differ by this much from one draw of the losses to the next, so the 0.56 s is no gain.

**The wrong guess** was that a restarted guest's first half second could do no harm. It has saved contacts, and tells them its private address before its test has ended.
With 2% restarting in each epoch those addresses spread by gossip, kept every table "filling", and swaps came to 41% of all bytes.
Now a header says that its address is a guess, and a peer drops the datagram if it came from elsewhere. That alone is the step from 25.46 to 11.61 KB. With no NAT the two addresses agree, so nothing is dropped.

Parents wait two levels longer in a fleet that has guests. By itself, on three seeds of the real day, that took the first answer's p99 from 0.96, 1.16 and 1.08 s to 0.95, 1.08 and 1.02 s, and saved 2 to 7% of the bytes.

NAT costs time, since a borrowing site's parts cross the world twice more. With 10,000 nodes the real day's first answer took 1.8 s at p99 (seed 7). With 2,000 nodes and 95% behind NAT it took 1.35 s, and every epoch was still whole.

**Tests must rest under strain.** At first they did not, and the starved day's worst epoch, which ends within a second of its deadline, was whole on none of seeds 8801 to 8810, against two before.
Now a strained node does not test a proven address, and is slower to doubt a size. On 20 seeds that epoch was then whole on three, against four before, and all others were on both.

**Clones behind NATs lost each other** when a port changed, until the next call to the host up to 10 s later. Both would then have confirmed writes. So a guest that expects anything through its host calls it every second.

## Two address families

Putting both addresses in every header would cost a dual-stack fleet 18 bytes in each datagram, for the sake of hosts that most fleets do not have.
Making guests of the hosts that lack the seeds' family would hang a thousand IPv6 hosts on three seeds.
So a peer of the other family is reached as a guest is: back the way that it was heard, or else through the last node that has passed something on from that family.

## Small MTUs

Smaller symbols for long messages would have been the obvious cure. But replies that are sent once, and bundles of short messages, also fill a datagram, and a transfer under way cannot change its symbols.
So whole datagrams are cut into pieces, below everything else. A lost piece loses its datagram, which turns 10% loss into 19% on such a path. In return no other code knows of sizes.

The limit is the node's and not the path's. Its headers state it, so a host behind a tunnel finds it once, and not once for each peer in each direction. The innocent end of a path may take it too, and pays a second header on large datagrams.

A test begins with one full datagram, which on a sound path ends it. On the real day tests come to 0.3% of the bytes. The problem is reported only when a second test agrees.
