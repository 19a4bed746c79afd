# The dashboard showed short figures as whole

**Found by** the review of 78fb152.

The API said what each figure lacked. The page did not pass all of it on, or did not ask again. The tests are in `short_test.go`, and each fails with the earlier page.
Most use an agent with canned replies whose epochs pass on the test's word, since a real cut makes these states only by timing.

| How it showed | Cause | Now | Test |
| --- | --- | --- | --- |
| A breakdown over a window, opened inside a cut, lacked 70 of 100 epochs, and stayed so after the heal. | Its note omitted `missing_epochs`, and only the tiles' status or a tenth of the window renewed it. | The note gives the epochs and nodes that it lacks. While it lacks more than the tiles it is asked for again, with a backoff that a change in the present resets. | `TestABreakdownThatLacksEpochsSaysSoAndIsFetchedAgain` |
| A past window's tiles stayed short after the heal. | `final` was taken for "cannot improve", but it is about the last epoch alone. | A window with missing epochs is asked for in every epoch, and the tiles give their number. | `TestAPastWindowThatLacksEpochsIsFetchedAgain` |
| Nine of ten feeders died, and p99 fell from 800 to 20, "exact". | Only the Coverage chart used a metric's `nodes`. | Tiles and regions say how many nodes reported. Under 90% of those counted, there is also a banner, an incident and a shade. | `TestAMetricWhoseFeedersDied` |
| A filter on a folded value said "no reading" for 0 to 18. | A `count` of 0 was read without `count_at_most`. | It shows the bounds. | `TestAFilterOnAFoldedValue` |
| With a window, the badge was `partial` over a whole present, and green though a region had been missing. | The badge was the window's, and a window names only the regions that its last epoch lacks. | The badge is the present's. The banner takes the window's missing regions from the history. | `TestWithAWindowTheBadgeIsAboutThePresent` |
| A window stayed on show while its next request hung. | Only the stream's answers aged. | It is blanked at three epochs old. | `TestAWindowThatIsNotRenewedIsBlanked` |
| A counter that no node reported read 0. | The API gives it a `sum` of 0 with a `count` of 0. | It has no figure in tiles, regions or chart. | `TestACounterFromNoNodeHasNoFigure` |
| An epoch that the agent could not get from its peers read "No answer". | Every hole in the history was blamed on the fleet. | Epochs in the history's `lacks`, or in a request that failed, are "Not fetched". | `TestEpochsThatTheAgentCannotGetAreNotCalledUnanswered` |

The page cannot tell a dead feeder from a metric that only some nodes have, so the latter has a banner too. A past window that lacks epochs for good
costs a request in each epoch, as a window up to now does.
