# A log line with a stray quote was passed over

**Found by** a tester, on real agents.

In `path=/a"b status=500 rt=900` the quote opened a text that never closed, so the line seemed to have none of the keys. It was passed over, with no flag and exit status 0.

Two rules now make a line unreadable.

- A quote is stray if it stays open, or stands where no writer would put it, as against a letter. Then no one knows which quotes pair up, and no key is trusted from the line's first quote to its last. A quote that stays open runs to the end.
- Quoted text that names a wanted key is passed over only if it is a whole value, or is in brackets. In `q=a|"x rt=3 size=27"` it is neither.

The first version trusted nothing after such a word. A second tester showed that it dropped sound lines, such as `ip|"GET /s?q=1 HTTP/1.1"|200 rt=3`.
The second trusted what lay between two such words, where the quotes are inside out. A third tester got 9 for 3 from `rt=3 item=15" n=1 msg="retry rt=9 seen" alt=17"`.
The third counted only the words that had a `=` after a blank, and a fourth tester got 9 from `rt=3 msg="upstream said "retry rt=9 later" twice"`. The fourth counted all, and let a quote follow `|` or `>`. A fifth tester showed that `q=<b>"x rt=3 size=27"` was then passed over, and got 9 from `rt=3 msg="no 15" screen rt=9 later"`, where the quote that looks stray is not the one that is.
Each version had been tested only on the lines that broke the last. Generated lines found two more faults in the fifth before it was committed, both with an escaped quote at a word's end.
In `q=" msg=" rt=9 seen"` the first two quotes are a sound value's, so the line gives 9: a writer that means just that sends the same bytes.
Reading past such a quote was rejected: in a line that was cut short, as in `msg="slow: rt=5`, that would take a number from a message.

A third tester found that `msg=\"retry rt=9 later\"` had come to pass for keys. An escaped quote that begins a value, with no pair in its word, is now stray too.

**Tests.** The cases with stray quotes in `TestNumbers`. `TestEveryLineOfAWriterThatEscapesIsRead` and `TestALineWithUnescapedQuotesIsRightOrFlaggedUnlessItLooksSound` generate lines from a seed.

**Cost.** Such a line flags its epoch and makes the exit status 1, as any unreadable one does. That includes a sound key between a stray quote and any other, as in `msg="say "hi" to x" rt=9 ua="curl"`, and quoted text in the middle of a word that names a wanted key, as in `a|"curl rt=8"|b rt=3`.
