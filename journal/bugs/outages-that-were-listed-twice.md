# The long views listed outages twice, and from before the fleet began

**Found by** a tester, in a browser. An outage of a minute was listed again as lasting one or six hours. After a backfill, the list had days of outages from before the first agent ran.

**Cause.** The list is made of steps, and then of the last hour's live answers. The step in which that hour begins overlapped them. And a backfill gives steps that count no node, which are `partial`, with holes between them.

**Fix.** The page asks for the part of that step which lies before the live answers. Dropping the step, or its troubles of the same name, would have hidden up to six hours of real outages. The list begins with the first step that counts a node, whose missing epochs are no trouble.

**Tests.** `TestAnOutageIsListedOnceOnEitherSideOfTheLastHoursStart` and `TestTheTimeBeforeAFleetBeganIsNoIncident`.

**Cost.** One more window is read in each minute. An outage of the whole fleet in the range's first step looks like its beginning, and is only shaded in the charts.
