# Places that nobody was owed

**Found by** two testers, on real agents. It was a regression of [letting names outrank the count](names-that-outrank-the-count.md).

**How it showed.** After random leaves, returns and crashes, `expected` was one too high in 6 of 17 runs. It also stayed so after a cut of 2 nodes in 14, during which the majority had a stop, two crashes, a newcomer and a leave.

**Causes and fixes.** Any one node of a region can raise its count, and nothing lowers it again, so the node that knows least prevails.

| Cause | Fix |
| --- | --- |
| At a heal a node waits for the majority's ledger only if the other side can have had a majority. It judged that side by taking its own off the total, though the total did not count its own. So it did not wait, and took a stopped node for silent. | Only those of its region's nodes that the total counts are taken off. |
| An account that knows by name which stops stand also added a place by counts, for a node that came back with no start. A late look at an old account added that place twice. | Such an account goes by names alone. |
| The filter of an epoch's leavers and stoppers has 28 bits. Beside four of them it holds about one other node in twenty. If that one crashed, and came back with a start, it was taken for a leaver, and the leaver for silent. | A node that has heard as many goodbyes as nodes went goes by those. In a region of up to 32, one that has not asks three neighbours for their accounts. |

**What failed.** Goodbyes alone mended none of four fleets that had the third cause: a process that had restarted meanwhile had not heard them, and added the place.
At first the goodbyes of nodes that were still counted were taken too. In a scale-in of 10 nodes and then 20, the second wave's stood in for missed ones of the first, and a tester saw `partial`, 40 of 46: `TestAScaleInOfTwoWavesLeavesNoNodeExpected`.
Letting a node that lacks goodbyes hold back until a better account arrives was not built, since where no node has one it would leave `expected` too low.

**Tests.** `TestNodesThatWereCutOffAddNoPlaceForAStopOrALeaveThatTheyMissed` and `places_mistaken_test.go`.
Of 600 fleets of `TestNodesThatRestartInRandomChurnExpectAsManyAsTheRest`, 8 ended too high before and 6 after. None ended too low.

On real agents the cut was right in 5 runs of 5. Of six runs of random churn, one ended too high, by a stop in a first epoch.

**Cost.** Three requests for names, for up to four epochs, from a node that cannot tell who went. A strained node sends none.

**What remains.** Each has a test that is expected to fail.

- A goodbye reaches sixteen neighbours, so in a larger region most nodes go by the filter. Taking a doubtful node for silent instead would be too low whenever it really had left. A wider filter needs a new datagram format. `fuzz --series 200` shows it with `--mode slow --seed 9345016`, `--mode shapes --seed 9430402` and `--mode mixed --seed 9520340`, in regions of 66 to 160.
- A process that is stopped in its first epoch is in no total, and nor is its stop. Reporting it would take a second place away whenever the process before it had stopped too.
- Saved state drops pending stops, so a restart of the whole fleet forgets those of the last five epochs. The same disk could be an old one, from before those nodes came back and were cut off, and its stops would then take running nodes out of `expected`.
