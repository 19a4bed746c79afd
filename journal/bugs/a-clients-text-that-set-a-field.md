# A client's text set a line's fields

**Found by** a tester, with real nginx and HAProxy. The user name `- bytes=900000` gave 900,010 bytes for 15. A captured cookie named `server` replaced HAProxy's server.

**Cause.** A key anywhere in a line replaced the column of that name. Only one word of the user's name, and the path, were exempt. HAProxy also writes a cookie with its blanks and quotes, which moved every later word, and a line that is cut in a captured header fell apart into words.

**Fix.** Keys are read only before the client and after the format's columns. The user, the cookies and each capture are one word. See [the formats of logs](../log-formats.md#text-that-a-client-chose).

**Tests.** `logfeed.TestNoTextOfAClientChangesAnotherField` puts random text, escaped as each server does, in every place that a client fills. `logfeed.TestTheLogsOfRealServersAgreeWithTheirClients` has three more requests.

**Cost.** A key between the user and the date no longer replaces a column. This fix [broke custom formats](custom-formats-whose-words-moved.md), and was then narrowed.
