# Long charts lacked their newest hours

**Found by** the check that opened this round (U4), in a browser.

The month's chart ended up to six hours ago, and the day's up to one. A history has only whole steps. A first fix only said so under the charts.

The page now also asks for a window of the whole minutes since the last step, once a minute, and draws that as a last, shorter point.

The test is `dashboard.TestLongChartsEndWithTheStepThatIsUnderWay`.
