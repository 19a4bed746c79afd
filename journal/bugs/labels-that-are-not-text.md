# Labels that were not UTF-8 made two gauges one

**Found by** a tester, on real agents with the Go client.

Go's JSON encoder replaces each bad byte by U+FFFD. So `caf\xe9` and `caf\xe8` reached the agent as one label, the later gauge overwrote the earlier, and both writes were confirmed.
The client now refuses such a value as the agent would, and flags the write's metrics.

StatsD's tags and a log's labels had the same replacement. There the reading is kept, and the value ends in a hash of its bytes, as a long one does.

**Tests.** `TestALabelThatIsNotTextIsRefusedAndFlagsItsMetrics` and `TestValuesThatAreNotTextStayApart`.

**Cost.** Groups with such values have new names.
