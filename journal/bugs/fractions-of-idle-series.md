# Fractions that never added up

**Found by** a tester, on real agents.

## How it showed

Forty OTLP services that each grew by 0.4 an epoch read 0, 0, 40, 0, 40, for 16 each. Of 200 scraped series, two others grew by 0.45 in each epoch, and a window read 0 for 9.

## The cause

The carried fractions were added up only over the series of one write. Those of other requests, and of idle series, were outside the total.

## The fix

Each counter has one carry, and each whole number goes to its series that is owed most, in this write or not. A heap finds that one.

Choosing only among the write's own series was thought through and dropped: with requests in a fixed order, the same services would gain every time.
No rule that cannot see the future keeps both the total and every series strictly within 1. The total comes first.

`TestFractionsAddUpAcrossWritesAndIdleSeries` shows it.

## The cost

A series may gain its 1 in an epoch in which it is idle. Each fractional series takes about 40 bytes more.
