# A write dated at midnight was in the day before

**Found by** a tester, on real agents with `--epoch 7s`.

**How it showed.** A write was dated to 00:00:00 of each of five days. Each day's `final` window had another day's write.

**Cause.** A date was given the epoch that is open at that time, and an epoch belongs to the minute in which it opens. If its length does not divide a minute, that can be the minute before.

**Fix.** `Epochs.Dating` takes the next epoch if only that belongs to the date's minute. With epochs of over a minute, it keeps the date's quarter-hour or else its hour.
Undated writes stay in the epoch that takes them.

**Test.** `faults.TestADatedWriteIsInTheWindowsOfItsDateAtAnyEpochLength`.

**Cost.** The receipt of such a write names an epoch that opens just after its date.
