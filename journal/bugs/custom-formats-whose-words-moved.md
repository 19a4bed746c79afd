# The words of custom log formats moved

**Found by** a tester, with real nginx and HAProxy, after [the fix for a client's text](a-clients-text-that-set-a-field.md). Eight formats that be262857 read rightly were now wrong, six with no flag. One column in the place of HAProxy's two cookies gave 300 for 7,000. A host that was added before nginx's date gave 50 for 2,000.

**Cause.** Whatever stood in the cookies' place was made two words. One line with no user, even from before the follower's start, made all further columns a user's name for good. A port or a second blank passed for Apache's identity. HAProxy's default line for a connection passed for a message, so a log with nothing else gave zeros.

**Fix.** The words before the date and in the cookies' place depend on the line alone, as they did in be262857. Named fields are found whatever those words are.
A line may still have either a client's text or further columns. If the log has lines without them too, a number or a key that depends on them is a fault.
A new follower takes no columns from older lines, and one that resumes takes them from the last. An identity is read only in a head of exactly three words.

| Other way | Why not |
| --- | --- |
| Read by position whatever matches the standard format | `- - cost=7 [DATE]` matches it, with the user `- cost=7`. |
| Go by the majority of lines | A client can outvote a quiet log, and a new format is misread until it has won. |
| Go by the line alone, with no flag | Any client moves the numbers of the standard format in silence. |

14,000 lines, each a standard one with one or two columns added, replaced or removed, were then read by both versions. That showed two more faults, which are mended: a key in the place of HAProxy's frontend was lost, and a short format's first quoted column passed for the request. Now every field that be262857 finds in those lines is the same.

**Tests.** In `logfeed`: `TestACustomFormatsWordsKeepTheirNumbersAndKeys`, `TestAChangeOfFormatMovesNoWordUnflagged` and `TestALogThatHasNoLineWithTheKeyIsFlagged`.

**Cost.** A client can flag a log whose fields are given by number, or by a key that its line lacks. So do two formats in one log, if only one has such columns. Before a follower's first plain line, a client can still move numbered words, and only that line flags it: `TestAUsersNameInTheFirstLineMovesNoWord`.
