# Four small faults of the dashboard

**Found by** the review of 78fb152.

The tests are in `tabs_test.go`, and each fails with the earlier page.

| How it showed | Cause | Now | Test |
| --- | --- | --- | --- |
| `#at=` with a time in milliseconds threw. | As an epoch's number it was beyond any date that a browser can word. | An epoch that is still to come is not worded as a time, and the banner says what `at` takes. | `TestAMomentGivenAsATime` |
| "No readings yet" stayed if the link was down during the only reading. | Names were listed again only while the present had readings. | They are listed again whenever the page learns of a newer epoch with readings, from the history too. | `TestAReadingThatCameWhileTheLinkWasDown` |
| A picker shut when it found a new metric. | After filling an element, the page moved the focus from a child that had gone. It took the picker for its own child. | The focus stays. | `TestAPickerStaysOpenWhenItFindsAMetric` |
| U+202E in a label reversed the text after it. | Names were safe as text nodes, but a browser obeys directional controls in those too. | All text spells them out, in a form that the filter reads back. | `TestANameCannotReverseText` |
