# Stripes that end short

**Found by** the simulator's random schedules with series. The first fault is fixed. For the second we tried no cure.

**`shapes` 9430149.** A star formed 0.1 s after the close. The root of two stripes made whole totals at 0.2 s, which reached none of its children. The other 90 nodes made totals of their own, without it.
A node with a whole total does not search, and one that lacks a single node tries one link a second. Only the hub could reach that root, and it has a link to every node.
Now a maker whose total has reached no peer by 2 s shows it over all its links, up to four times, as far as its allowance goes. The schedule failed in 2 of 8 draws before, and in none of 24 after.
Pacing that as a search did not do: a node that nobody acknowledges then gets through too few links. It costs only a maker that has lost all its children. The test is `TestAWholeTotalThatReachesNoChildIsShownOverEveryLink`.

**`slow` 9345009, 9345034 and 9345117.** Every link was 450 to 600 ms slower, partly by jitter. In the first, a stripe came in four layers, and a reader's requests for them took up to 7 s each at 10% loss, so it had none whole by the deadline.
In the others a stripe lacked a living node, which we have not traced. `TestStripesAreWholeWhereEveryLinkIsSlow` is expected to fail.

**`shapes` 9912035** had a reader two slow links from the fleet. It asked for a stripe's last layer at 7.3 s, and again at 10.1 s and 12.9 s, and had it at 15.3 s. We did not trace why the first two asks brought nothing.

**`shapes` 9931016** left a node behind a slow gateway out of the labelled metrics. We have not traced it.
