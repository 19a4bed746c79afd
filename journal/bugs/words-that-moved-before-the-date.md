# Numbered fields moved in logs with further columns before the date

**Found by** a tester, with real nginx. With `$remote_user $host`, or an X-Forwarded-For that had a blank, half of the lines were read one word off: 1,025 for 2,000, with no flag. A new gzipped log also counted 0 with no flag, until it had a line end by chance.

**Cause.** `ann host` passed for one name. A line was doubted only if it had more words than one with no user and no further column, and those formats have no such line. Only whole lines were checked for compression.

**Fix.** A format has the same number of words before the date in every line. A line that differs from the usual number is a fault for the numbers that it may move. A log that has shown `- host` has the last words of `ann host` read as columns, and a new follower learns that from the lines before its first. Gzipped data is passed on without waiting for a line end.

| Way to know the usual number | Result |
| --- | --- |
| The fewest so far, since a client can only add blanks | Wrong: an empty `$host` takes a word away, and that one line would stop the log for good. |
| A vote | Chosen, among lines that show as much. A line with no room for columns overrules any number of `- x`. |

**Tests.** `logfeed.TestAWordKeepsItsNumberOrItsLineIsFlagged`, `logfeed.TestAFollowerKnowsOfAColumnAfterTheUserFromEarlierLines` and `logfeed.TestACompressedLogIsFlaggedBeforeItHasALineEnd`.

**Cost.** A follower whose log gains or loses a column before the date flags numbered fields until it is restarted, or the new lines outnumber the old. So does one that meets `- x` after more than eight names with blanks and no other, until it is restarted or a line has no blank there. To go by that one line would let a client move all later numbers. Fields by name are not affected.

[A later fix](a-vote-that-two-log-lines-won.md) has limited the vote, and ends that dispute.

## What stays open

A first line that has `- x` or `ann host` is the same, byte for byte, in a format with a further column and in one without. To refuse it would stop the healthy one of the two, perhaps for good. So it is read by a guess, and the line that shows the guess wrong flags its own epoch, but no earlier minute: `logfeed.TestAUsersNameInTheFirstLineMovesNoWord`.
