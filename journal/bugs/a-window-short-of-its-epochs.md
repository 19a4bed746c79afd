# A window short of its epochs

**Found by** a tester, on real agents.

**How it showed.** A counter had a label in one epoch and none in the next, and a node crashed just after that one's close. Each epoch gave 12,000, and their window 23,000.

**The cause.** A window takes a metric from the stripes for all its epochs once any needs that. A single epoch takes it from the headline if that holds it, and the headline counted one node more.

**The fix.** Where a stripe counts other nodes than its headline, a window first puts the headline's metrics in place of the stripe's, for the fleet and for each region.
Roll-ups are made by the same function. Their version now names the headline of each such epoch, so that one made from another headline is never taken.

**Test.** `TestAWindowTakesFromEachHeadlineWhatThatHolds`, which reads single epochs, regions and a roll-up.

**Cost.** The metric's `counted` is still the stripe's, so it may be lower than the nodes in the figure. During an upgrade from 78fb152, the two releases do not find each other's
roll-up of such a minute. A reader then takes single epochs while those are kept, and otherwise counts them in `missing_epochs`.
