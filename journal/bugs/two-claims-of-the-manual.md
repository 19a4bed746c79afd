# Two claims of the manual that were too wide

**Found by** a tester, on real agents. In both cases the figures and flags were true, so the manual was changed and the agent was not. Neither has a test of its own, or a cost.

**Regions of a folded metric.** The manual said that the regions' metrics add up to the answer's. With thousands of series and a `match`, the fleet's sum was 2,602,553, and one region's was 5,008,090.
The fleet and each region are folded apart, and `match` passes only the series that each has kept. The fleet's figure had its `sum_at_most`, and the bounds held in all of 730,000 groups.
[The API's page](../../docs/http-api.md) now says that such figures agree only within their bounds.

**Rolling deploys.** The manual said that they raise no alert. Each of 24 agents was stopped for 25 s in turn, under OTLP senders that report every minute, and `PeerstatIncomplete` fired.
A stop of over two epochs does lose OTLP growth, and cost each node about ten flagged epochs. So 11% of the nodes were incomplete for 16 minutes. With restarts at once the share stayed near 4%, and nothing fired.
[The page on Prometheus](../../docs/prometheus.md) now says so.
