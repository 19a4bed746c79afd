# Stars and slow paths

**Found by** the simulator's random schedules, and the engine's own tests.

Every figure here is simulated. A schedule is named by its mode and seed, as `peerstat-lab fuzz` takes them. Any change to the protocol changes what a seed does.

## The problem

At 78fb152 promise 3 broke in 37 of 3,008 random schedules, where the engine of c5aead8 broke it in 13 of 2,882. Three answers also fell for no reason, and one expected too few nodes.
We traced about 50 schedules, message by message, and sorted them into kinds. Seeds from 900000 to 905499 were for tuning.

## Two wrong figures

**A stripe could count its nodes twice.** Only a stripe's maker revises it, and it trusted its own record of the roll. But a node forgets the roll when a total is marked lost, and a seal makes a lost total good again.
The maker then found all its parts pending, and added them to the total that held them already. No schedule had shown this. One of the 100 storms in the engine's own tests hit it once other changes had moved the random draws.
A maker now revises only if it knows as many nodes as the total counts. Some 4,000 further storms found nothing more.

**A node could show a total that expected too few** (shapes 720048). Nodes that come back with old disks catch up from any peer, and that may be each other. Built to order, a survivor that knew of 7 nodes said `converged` with 3 of 3.

| Option | Verdict |
| --- | --- |
| A restarted node waits longer before it makes a total | It cannot help when the others are cut off for longer. Only the receiver knows better. |
| Each node shows the higher of its own count and the total's | Nodes whose ledgers differ by one would end on different answers. |
| Rows carry the dates of their counts | A change of format, and bytes in every total |
| **Do not show a total that expects fewer than the node's ledger, if it is partial by that ledger** | Chosen. The node may be the stale one, so it compares ledgers with a contact meanwhile. |

So `expected` can still be too low by up to a tenth in such an epoch, when the status is `converged` either way. The restarted nodes themselves cannot know until they meet the survivor.

## The kinds

| Kind | Example | Cause | Rule |
| --- | --- | --- | --- |
| Stripes, when links break just after the headline | shapes 820163 with series | A stripe searched only the headline's peers, and a whole headline has no reason to look further. | The first stripe that lacks a majority searches all links. Bridges belong to the node, and any round that is behind takes them. That replaced three ways of passing bridges between rounds. |
| Leaves of a star | shapes 200143 | A leaf made its four passes by 1.3 s, before the hub had any total, and its fifth took until 7.7 s. | A search from a node with no parent is kept until it can be answered. |
| The hub drowns | shapes 200173 | Each leaf polled every 120 ms, as a deputy does. Two lost tries silenced the hub, so the leaf made a total, which the hub passed to all 220. | Only a node with mates polls so fast, and a bridge is given up only after 600 ms. |
| A seed that starts late | shapes 900464 | A node asked it for 1.6 s, and neither then knew of their link. | It asks for 17 s. |
| Two totals meet and neither gives way | shapes 820643, 900334 | Who gives a total to whom went by roles, which left gaps. | Any peer that shows a total of another descent is given the heavier one. A deputy that takes over serves all its children. |
| Parts cannot follow the total back | `TestHalvesOfACellThatShareOneNode` | A mate that had brought the total was never offered others' parts. | It becomes a bridge at the third poll. |
| Two majorities | shapes 820110, 900518 | Stops lower the bar for both halves, and parts that are offered again after a break count on both sides. Neither searched. | Under three fifths, nodes look twice into the regions that the total lacks. Under nine tenths, heads compare totals once after 4 s. |
| A side's part overlaps the total | shapes 900399 | A few nodes crossed a slow gateway first. The side's own part then overlapped the total, and asking for the rest apart took seconds each time. | A part that has crossed a slow link goes up even so, and the root counts afresh if that is heavier. |
| Slow tails | shapes 941006 with series | They found their link at 6 s, and were taken for latecomers. | A slow bridge has a round trip's grace after the last call. |
| Three very slow roots | `grid --role roots --kind slow --at=0s` | Their acknowledgements came 4 s after all others, and so were the last three. Half the fleet took that for a queue, and stretched its waits past the freeze. | A reply of over 3 s can sustain the belief in a queue, but not start it. |
| A lost stripe that few hear of | mixed 902017 with series | Rumours told of revisions only, so most parts never came for the recount. | A lost total is a rumour too. |
| An answer falls and rises again | shapes 821217, 720014 | A recount or a seal outweighs a fuller total, and lacks living nodes for up to 3 s. | A total that counts fewer is shown only once it has stood for 3 s. |

The last rule hides the symptom. A needless recount still costs its bytes, and an answer still falls if the missing nodes are never added, since all must end on one total (shapes 901247 with series, at c01dd6f).

## What failed

- **Sending every overlapping part up.** On the stall day the root then believed that the whole crowd was in, and revised too soon. Over 20 seeds at 600 nodes the mean lag went from 0.60 to 0.81 s, and the worst from 1.2 to 2.1 s. Limited to slow links, the mean is 0.66 s.
- **Searching under two thirds.** The stall day's first total has just that many, and a node sent 0.5 KB more.
- **Forgetting a search once it was answered.** The hub's first total may be of one node, and lighter than the leaf's own by then.
- **Not taking a slow peer back as a parent while the tree works without it.** The grid's slow runs failed 2 of 100, against 1. The waits were the trouble, and not the parents. With the rule on replies none failed.

## Wrong guesses

- That stars were the commonest kind. In 900 shaped schedules for tuning, 10 of the 12 failures were among the 300 with series, and most of those had no slow link.
- That the mending would take lines out. The engine has 179 more.

## The result

Each cell gives the schedules that broke promise 3. In brackets are those that did not converge where nothing is promised, with under 95% connected or over 10% loss.
Both engines ran the same seeds, none of which was among those for tuning.

| `peerstat-lab fuzz` | First seed | Schedules | Now | c5aead8's engine |
| --- | --- | --: | --- | --- |
| `--mode mixed` | 930000 | 1,500 | 0 (3) | 1 (4) |
| `--mode mixed --series 200` | 932000 | 500 | 3 (8) | 4 (9) |
| `--mode shapes` | 940000 | 750 | 0 (0) | 2 (0) |
| `--mode shapes --series 200` | 941000 | 250 | 3 (0) | 5 (2) |
| All | | 3,000 | **6** | **12** |

No other rule broke. With the old engine three answers fell. Sixteen of its runs gave no verdict, nearly all because they did not end within the lab's three minutes on a busy machine, and so did one of ours (mixed 932306).
Ours are from 1ee7b5f, less a few commits that others made beside it. The fourth row is not quite fresh: it first had five failures, and we mended two of them.
So we ran 350 more schedules with series at c98850a, from shapes 950000 and mixed 951000. Promise 3 broke in 2, against at least 4.

The cuts in bytes that followed, up to c3e14a7, brought the 3,000 to 14 failures. One of them had a searching node test its parents before it followed a reply, for which a slow gateway has no time.
With slow links exempt there are **10**, of which 8 have series. In that run mixed 932299 with series also ended an epoch expecting 90 nodes where 88 had not left. We have not traced that.
So a few failures come and go with every change, and the margin over the old engine is within that noise. The figures below are from before those cuts.

`grid --nodes 300 --at=-1s,0s,150ms,500ms,2s` failed none of 250 runs, and none of 75 with series.
The starved day is as it was. Over ten seeds it had 70, 80, 79 and 70 whole epochs of 80, on 20.8, 17.8, 18.0 and 33.3 datagrams a node. Before, it had 70, 80, 78 and 70, on 20.6, 18.0, 18.5 and 33.8.

## What is still open

- **Series over chains of slow links.** A stripe's figures are fetched after its outline has come down, which is two more crossings. Four slow links leave no time for that.
- **A link that has just turned slow looks like a queue**, for some seconds. Its node is then strained, so it neither searches nor bridges, and its waits stretch. We left that alone, since the rule is what stopped a collapse of real agents.
- **A node that starts with an empty disk and a wrong clock** sits out until a majority speaks for its clock, and there may be none left (mixed 811437).
- **Slow chains with heavy loss cost more bytes than before.** In shapes 904198 with series, at 30% loss, a node sent up to 1 MB an epoch, against 0.44 MB. Two of its three bad epochs became whole.

## A rule that was too wide

For the very slow roots, b420ecc let no reply of over 3 s start the belief in a queue. The overload test passed on its own seed, and then failed on 8 of 10 others, where 78fb152 failed on none.
Behind one deep queue every reply takes that long, so no node became strained, and the fleet did not recover. We found it only because the ceilings' tests were being run on other seeds.

| Very slow replies count | Overload test | Very slow roots |
| --- | --- | --- |
| Never, unless the node is late already | Fails 8 of 10 | Fails 0 of 6 |
| Unless a later message has been answered | 0 of 11 | 3 of 4 |
| Unless a quick reply came in the last 8 s | 6 of 11 | 2 of 4 |
| Unless a quick reply came meanwhile | 0 of 11 | 5 of 6 |
| **Once more than three peers have sent them** | 0 of 12 | 3 of 6 |

The last was kept, since a fleet that does not recover is the worse fault. The very slow roots' test then demanded a wait of under 10 s, and its failures on other seeds were traced only later.
That wait ends when the slow roots' own readings get in, after three to five crossings of 2 s. On six fleets it was 6.3 to 10.3 s with the rule, and from 10.0 s without it.
So the test now demands that no other node becomes strained. None does with the rule, and 112 to 121 of 297 do without it.
