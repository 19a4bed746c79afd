# A crash between the parts of an OTLP request counted some twice

The manual admitted it. To bound memory, a request's histograms are recorded whenever they take 2 MiB. The memo that lists the points taken came only with the last part, so after a crash the retry added the earlier parts again.

Now each part is logged with the memo of the points so far. That covers counters too, so those go with it.

`TestACrashAmidARequestThatIsLoggedInPartsDoublesNone` shows it.
