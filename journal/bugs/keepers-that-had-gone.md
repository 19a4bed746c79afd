# Keepers that had gone

**Found by** an outside check of eight real agents on saturated cores. Four stopped for good, one after another, and the rest were killed and restarted each time.
Windows lacked 735 writes 200 s after the last fault, and said `owed`. Copies of the disks, started on calm cores, delivered all within 30 s. So nothing was lost, but delivery stood still for as long as the hosts stayed busy.

**Cause.** Three rules each protected an overloaded fleet, and together had no way out.

1. Only a majority's answer raised a strained node's pace. With half of the fleet gone there is none, so every node yielded for good.
2. A node that yields passed over no silent keeper, since the delay might be its own. A tie outlives its contact, so rows went to a dead node for ever. The same held for a node whose allowance paid for too few tries to make a request overdue.
3. Nor did it probe a keeper that it had passed over, so two nodes could both act as the first for two minutes.

The slow disk was our first guess, and had no part. It came with the busy cores.

**Fix.** A request that lapses without a verdict now starts one probe of that peer, for 10 s, and a peer that ignores that is passed over. A node that yields probes those every 20 s.
A minority's answers raise the pace once they have been timely and steady for 30 s. They do not at once, since the shards of a collapsing fleet are minorities too.

`TestBusyHostsSettleWithoutKeepersThatHaveGone` failed in 22 of 24 cases over six seeds before, with up to 58% of a minute's writes missing. It passes all 120 over thirty seeds.
Its cases in which every answer is 3.2 s late stay at 2 KB a second, and are given five minutes.
