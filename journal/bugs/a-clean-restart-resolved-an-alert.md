# A clean restart of the slow node resolved its alert

**Found by** an independent test of the connectors.

One of four agents scraped a latency of 900 all along. After a SIGTERM and a start, the webhook heard firing, resolved and firing. A kill did not do that.

The stop hands over its open epoch, so that answer counts 4 of 4, though the node has yet to scrape. Alerts took only uncounted nodes for lost.
A node that stops or leaves is now lost from that epoch too. So an alert may end one epoch later.

The test is `alert.TestACleanRestartOfTheSlowNodeResolvesNothing`.
