# A log line with a stray quote was passed over

**Found by** a tester, on real agents.

In `path=/a"b status=500 rt=900` the quote opened a text that never closed, so the line seemed to have none of the keys. It was passed over, with no flag and exit status 0.

A quote is now stray if it stays open, or does not stand at the edge of a value. A line is unreadable if a wanted key is anywhere from the first such quote's word to the last's. A quote that stays open runs to the end.
The first version trusted nothing after such a word. A second tester showed that it dropped sound lines, such as `ip|"GET /s?q=1 HTTP/1.1"|200 rt=3`.
The second trusted what lay between two such words, where the quotes are inside out. A third tester got 9 for 3 from `rt=3 item=15" n=1 msg="retry rt=9 seen" alt=17"`.
The third counted only the words that had a `=` after a blank, and a fourth tester got 9 from `rt=3 msg="upstream said "retry rt=9 later" twice"`. Now all count, and `|` and `=>` are edges, so that sound lines stay readable.
In `q=" msg=" rt=9 seen"` the first two quotes are a sound value's, so the line gives 9: a writer that means just that sends the same bytes.
Reading past such a quote was rejected: in a line that was cut short, as in `msg="slow: rt=5`, that would take a number from a message.

**Test.** The cases with stray quotes in `TestNumbers`.

**Cost.** Such a line flags its epoch and makes the exit status 1, as any unreadable one does. That includes a sound key between two unrelated stray quotes, as in `msg="say "hi" to x" rt=9 size=27"`.
