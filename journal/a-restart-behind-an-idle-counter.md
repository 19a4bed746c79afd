# A scraped restart was not flagged if its counter had been idle

**Found by** a tester, on real agents. A service had 500 errors, crashed and was back before the next scrape. Its new page had no `errors_total` yet, and the epoch read 0 with no flag.

A series that vanished was missed only if it had been growing, since exporters let idle ones expire. That was so even when the page showed a new process.

Now an idle series may expire only while its process goes on. A new start time also flags every counter and histogram that the target has ever shown, since the old process may have counted in a series that no page had.
A restart that shows in no start time and in no total that falls looks like an expiry.

**Tests.** Two cases of `TestCounters`: "restart that takes an idle series with it" and "restart before a series' first use".

**Cost.** One flagged epoch at such a restart, as at any other.
