# The oldest step of a history was short

The check that opened this round found it. With `step=45m`, the oldest step was final with 30 of its 45 minutes.

Steps begin at multiples of their length, and minutes expire by whole hours, so a step could begin in an hour that was gone. Such a step is now left out. `query.TestTheSpanOfAHistoryBySteps` shows it.
