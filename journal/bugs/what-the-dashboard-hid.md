# The dashboard hid alerts, steps and totals

**Found by** a tester, in a browser.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| A typo in the filter hid a firing alert. | The status was fetched only beside a stream, and the agent refused the stream. | While the agent refuses the query, the page asks for the status every 2 s. | `TestABadFilterHidesNoAlert` |
| The charts of over an hour went blank in a cut. | Each minute's reply replaced the last, even if it was an error. | A step is kept until a reply has as much of it. | `TestLongChartsKeepTheirStepsInACut` |
| A chart ignored a click if the mouse moved by a pixel. | uPlot took it for a drag, and swallowed it. | Its handler for that does nothing. | `TestAChartTakesAClickDuringWhichTheMouseMoves` |
| Of 132 spent keys, 100 were shown with no total. | The page looked for over 100 rows, and the agent sends at most 100. | It shows the agent's totals, and how many keys it leaves out. | `TestKeysThatAreNotListedAreCounted` |
| A window waited "until 1 nodes can deliver". | The agent had no name yet. | The page says so, and points to the missing nodes. The names come no sooner. | `TestAWaitWithNoNamesSaysWhereToLook` |

**Cost.** A page that is opened inside a cut still has only the steps that its agent can reach.
