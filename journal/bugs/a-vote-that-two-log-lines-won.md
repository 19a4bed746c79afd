# Two odd lines won a log's vote, and healthy lines were refused

**Found by** a tester, with real nginx, in [the fix for words before the date](words-that-moved-before-the-date.md).

| How it showed | Cause | Fix |
| --- | --- | --- |
| After a follower's restart, lines with a blank in X-Forwarded-For gave 2,000 for 50, with no flag. | A restart kept one line's vote, and any majority could change the usual number. | The last lines before a restart vote. Once a layout leads by more than eight, longer lines have no vote, since a client can add words to any number of lines. |
| `$remote_addr $remote_user sent=$body_bytes_sent` counted 0 of 100, flagged. | Any one word after a dash proved that it was a user's name. | One that has a key proves nothing. |
| A field before `$upstream_addr` was refused if that was `a : b`, or if the first line had `a, b`. | Only commas made a list, and only the line at hand could have one. | A layout records its lists. Two agree for a field if they differ only by lists after it. |
| With `$remote_user $host`, ten lines with a user and then ten without stopped the log for good. | The dispute between the two readings never ended. | It ends with the ninth line that shows the column. |

To delete the vote was weighed. The first line, or the shortest, would then decide for good, and one odd line would stop a log.

**Tests.** Ten cases of `logfeed.TestAWordKeepsItsNumberOrItsLineIsFlagged`, and `logfeed.TestARestartedFollowerKnowsTheUsualNumberOfWords`.

**Cost.** A follower whose format gains a column flags numbered fields until it is restarted, after ten lines of the new format.

## What stays open

Until a layout leads by more than eight, longer lines can still win: `logfeed.TestLongerLinesAtALogsStartMoveNoWord`. So can shorter ones, as with an empty column, once they outnumber all others. Nine names such as `- x` move later numbers in a log all of whose names so far have had a blank. Each of these flags the epoch in which it begins, and no later one.
