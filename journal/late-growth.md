# Growth of other epochs

## The problem

After a gap in an OTLP sender's reports, and at every stop of an agent, growth of other epochs counted in one flagged epoch: 3,120 for 100 after a long gap.
Scrapes had the same fault. A source that renewed its samples every 20 s gave 20, 0, 20, 0 for 10 an epoch.
Three readers want different things of that growth. An epoch must not have it, a minute should have it at its own time, and a Prometheus total must get it at some time.

## Options

Only the last was built.

| Option | Why not |
| --- | --- |
| Only settle it | Each deploy takes up to an interval of every sender from `peerstat_fleet_total`. |
| Have the totals follow the settled view | Every heal of a cut then looks like a burst of traffic. |
| A reserved label | It moves a plain counter out of the headline, and folding could merge it back. |
| A second kind of metric that windows add | A minute that begins after the gap is too high. |
| **A dated write for windows, and a copy under a second kind for totals** | |

A kind has its own names and limits, shares its metric's stripe, and is selected with it, so the engine did not change. Own rows leave the copy out.
The price is that the two ends of a window without `end` lack late growth, as they lack any other write that heals.

A scraped series carries its excess into the next short epochs instead. With a slow source that is the steady state, and the ends of its windows would always be short.

## What a ceiling on every epoch found

The seeded fault test used to let a flagged epoch hold anything. With a ceiling of 5%, 25 of its 178 schedules still failed after the change above.

- A process that replaced another shared an epoch with it, since each had its own delay. A new lane now waits for what is left of those that ended before it began. A first try looked only for a last report out of turn, and missed exits that came on time.
- A series that might hold growth which had been rejected now counts as late.
- A write that a stall carried past the close is late too.

A sender whose clock steps back [squeezes its growth into less time](bugs/a-senders-clock-that-stepped-back.md). The ceiling holds in 2,000 schedules.

## A window that seemed too high

A check from outside found 1,800 of a running total in a window, and allowed 1,740: the last report taken before the window's end. The agent had been killed 5.5 s before that end, and took the next report 0.5 s after it.
Nothing was doubled. Four minutes had 580, 600, 620 and 580, which is exactly the last report's 2,380. The sender's true total at the window's end was 1,795, so 5 were dated half a second early, in a minute that was marked.
The manual allows about an epoch. The checker's bound had left no room for growth that comes late.
