# Back was undone by a reply

**Found by** the review of 78fb152.

`TestANewcomersFirstMinutes` failed now and then: after the browser's Back, the page still showed the view that it had left.

The page read its address on `hashchange`, which comes a task after the address has changed. If the list of names came in between, the page filled an empty picker,
and wrote its whole view, still the old one, over the new address. It now reads the address on `popstate`, which comes in the task that changes it.
`TestBackWhileTheNamesCome` holds the reply until that moment, and fails every time with `hashchange`.

Two other tests of the page had races of their own. Their assertions are unchanged.

| Test | Race | Now |
| --- | --- | --- |
| `TestAnOpenTabFetchesOnlyWhatItShows` | The root gets every series, whoever reads them, and the clock sometimes made the measured node the root. | The measured node is neither the root nor its deputy in this term or the next. |
| `TestReadTokenAndAwkwardNames` | A slow browser opened the page after the first answer, and never saw "Starting." | The page opens on an agent with an epoch of an hour, which is then restarted with 2 s. |
