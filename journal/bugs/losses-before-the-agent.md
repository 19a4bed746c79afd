# Five losses that no answer or exit status showed

**Found by** a tester, on real agents.

| What happened | Cause | Fix, and its test |
| --- | --- | --- |
| A write with a bad byte in a label got 400, and its metrics passed for whole. | The JSON broke off before the first metric's name, and a body with no names flagged nothing. | Any body that is not JSON to its end makes the node's metrics incomplete. `TestABodyThatBreaksOffBeforeItsMetricsIsALoss` |
| After a 413 the node was incomplete, but its metrics kept their coverage and passed `min_coverage=1`. | A loss of unknown input marked only the node. | One that may be of any metric marks all that the node has, or had in the epoch before. `TestAWriteThatIsTooLargeTakesTheNodeOutOfItsMetricsCoverage` |
| `peerstat record depth=9000 requests+=-5` failed, and both metrics passed for whole. So did a Go program's write with a NaN. | They were refused before they reached the agent. | The command and the client tell the agent the names. `TestReadingsThatNeverLeaveTheirWriterAreFlagged` |
| `record --stdin` got SIGTERM with 470 lines in its pipe, and exited with 0. | It stopped reading at once. | It reads until the pipe is dry, and fails if that takes over a second or leaves half a line. `TestAPipeThatIsStoppedGivesWhatItHoldsOrADoubt` |
| A page that renews its dated samples every 7 s gave 700 for 1,000, unflagged. | Only a span that was too long was flagged. | So is any that is over 5%, and 250 ms, from an epoch. `TestCounters` |

A second tester found the same for a compressed body, one that breaks off, a misspelt field and `n-=5`. Those flag too.

**The cost.** A stray request to `/v1/readings` that is not JSON flags that node's epoch. A mistyped `record` flags the names that it gives, even new ones. A stop of `record --stdin` takes 0.1 to 1 s longer.
A page whose samples are dated by their own timer is incomplete in most epochs.
