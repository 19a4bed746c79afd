# A stripe behind its headline's way out

**Found by** the simulator's random schedules: `mixed` 9220173 and 9120253, with series.

**How it showed.** Of four nodes on slow links, one reached only one other. The headline counted all four, and the labelled metrics lacked that node.

**Cause.** The node took its slow links for a queue, and so could make only one bridge in each round: to a peer that showed that round a majority's total. Its headline had such a way out by 7.8 s.
Its stripe neither searched nor borrowed that bridge under strain. It had one of its own at 10.4 s, and its part came after the freeze.

**Fix.** A stripe with a minority's total takes the way out by which its headline got a majority's. A node whose own timers are late, or whose links may be narrow, still makes no bridge.

The two schedules failed in 4 of 200 and 2 of 20 draws of their losses, and now in none. Slow chains with regions of one node gained nothing: 31 of 120 end short, with and without it.

**Test.** `TestAStripeTakesTheWayOutThatItsHeadlineFound`.

**Cost.** Such a node offers each stripe's parts over that one link.
