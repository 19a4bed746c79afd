# A group that was folded away whole looked exact to Prometheus

**Found by** a tester, on a real agent with 12,000 tenants. One had 1,000 in an epoch and 50 in each of five more. Its `peerstat_fleet_total` was 1,000, with no `peerstat_folded_total`.

The bound was added up only from the groups that each answer listed, and a group that has lost everything is not listed.

Now a known group that an answer lacks gains all that the answer has in no group: `other`, and the folded series that may pass the match. A new group starts with that sum so far, which is the `other` series' own total and bound. So the saved totals keep their format.
The folds hold a much tighter bound, but an answer states it only for the groups that it lists or that a match names.

**Test.** `TestFoldedTotalsCoverTheEpochsThatDoNotListAGroup`.

**Cost.** The bound is wide for a group that is ever unlisted while its metric folds, and more groups have the series. For a tight one, read the group with `match`.
