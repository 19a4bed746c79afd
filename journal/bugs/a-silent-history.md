# A history that was silent for 30 s

**Found by** the review of 78fb152.

**How it showed.** With every kind of client on one agent, `/v1/history?by=route&metric=ms&limit=5` twice sent nothing until its client gave up after 30 s.

**The cause** was no hang. A history reads its epochs in groups, and under that load each group may queue for 5 s at several steps. Small answers stayed in the server's buffer until the reply was complete,
so the client saw the sum of all those waits as one silence.

**The fix.** Each group is sent before the next is read. A history under load is still slow as a whole, and an epoch whose turn does not come says so in its `reason`.
On five loaded agents a single answer's waits could still add up to 27 s, and two reads got nothing in 30 s. So they now have one limit of 20 s together.

**The test** is `TestAHistorySendsEachAnswerBeforeItWaitsForTheNext`. The limit of 20 s has no test of its own.
