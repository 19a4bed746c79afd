# A window had figures and no `counted`

The check that opened this round found it, in a window of a region whose only node had restarted. Its worst epoch counted no node, and the JSON left out a zero.

An answer with figures now always has `counted` and `expected`. `api.TestOnlyAnAnswerWithFiguresSaysThatItCountsNoNode` shows it.
