# Relays that asked for ever

**Found by** the simulator's random schedules. Two of 3,000 did not end within three minutes: `mixed` 9100479, and 9120223 with series.

**How it showed.** Three regions fell into a slow chain while 20 of 207 nodes were deaf. Nodes of one region then sent each other the same offers at the speed of their links, over 20,000 messages a second in all, for as long as the round lasted.
The allowance did not stop it, since an acknowledged datagram is given back.

**Cause.** A [relay](relays-along-slow-links.md) that could not cut its parts to what a peer lacked did two things. It sent its largest parts, and it asked the nodes that had offered them for the rest apart.
Those were relays too, and replied with their own largest parts. Any offer of a node counts as the reply to an ask for it, so the first asked again. Relays stop once the total lacks under one node in twenty, which the deaf nodes prevented.

**Fix.** A flood takes each overlapping part to a peer once, and after that only parts that fit. And a node asks for nodes apart on a flood's account only if that peer has asked.

**What failed.** The first rule alone ended the loop, but still took 870 KB a node in the worse epoch. With both it is 160 KB.

**A wrong guess.** `shapes` 9130311 and 9130318 ran out of time too. They raise no storm: a star of 279 nodes at 30% loss is just slow to simulate.

**What remained** was [a burst when a star healed](relays-that-spread.md).

**Test.** `TestRelaysDoNotAskEachOtherForTheSameNodesForEver`. The change redrew the losses of `TestEveryStarThatTurnsSlowKeepsAWholeStripe`, which then failed in 2 of 160 draws.
Neither has a recount. In the one that we traced, the root of a stripe held a bare majority's total behind the hub, and its own part reached the other root only at 8 s.

**Cost.** None measured.
