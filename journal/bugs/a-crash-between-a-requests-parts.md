# A crash between the parts of an OTLP request counted some twice

The manual admitted it. To bound memory, a request's histograms are recorded whenever they take 2 MiB. The memo that lists the points taken came only with the last part, so after a crash the retry added the earlier parts again.

Now each part is logged with the memo of the points so far. That covers counters too, so those go with it.

`TestACrashAmidARequestThatIsLoggedInPartsDoublesNone` had 68,970 observations for 40,000.

In seven alternating runs of the cumulative half of `TestBatchesOfExponentialHistogramsExhaustNothing`, the peak was 100 to 120 MB before and 101 to 105 MB after. One more run after it, on busy cores, had 117 MB.
