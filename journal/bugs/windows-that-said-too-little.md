# Windows that said too little

**Found by** testers, in plain use.

| How it showed | The cause | The fix |
| --- | --- | --- |
| `--month this --step 1d` added up to 1,490,888 of the month's 1,918,646. | Only whole steps were given, so today was left out. | With a start or a month, what the whole steps leave is given as a shorter step. It has a warning, and is never final. |
| `start=-1d` and `end=-1d` were moved by up to an hour in silence. | Minutes are kept for six hours. | The answer says which time they stand for. |
| A backfilled day was "PARTIAL: 0 of 0 nodes". | No node ran in it. | The command says that. It stays partial, since a backfill that is half done looks the same. |
| A window said that a metric with four labels had none. | It is read with only the labels that the query names. | Its warning points to `/v1/names`. |

**Tests.** `render.TestStepsAddUpToTheWindowThatTheyWereAskedFor`, `TestAWindowSaysThatATimeAgoWasMovedToItsHour` and `TestAWindowDoesNotSayThatItsMetricHasNoLabels`.

**Cost.** A program that took the last step of `month=this` for yesterday must now look at `final`, or give `end=day`.
