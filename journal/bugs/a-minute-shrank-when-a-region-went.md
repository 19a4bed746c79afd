# A final minute shrank when a region went

The check that opened this round found it twice. A region was cut off 16 s after a minute, and the majority's window fell from 540 to 360. By region, a final 72 became 48, with "0 from 4 of 4".

Some slices' rows had their only copies in that region. The reader chose between its keepers and its own answers by slice 0 alone, which was whole.

If a slice or a region holds less than slice 0 says, the reader now reads again, and compares with its own answers. It keeps the second reading if that has more. The window is not final meanwhile, and a region no longer counts nodes whose figures it lacks.
That costs a second read, and helps only for the hour that answers are kept.

`faults.TestAMinuteDoesNotShrinkWhenARegionTakesItsRowsAway` shows the breakdown. Its other half passed before the fix as well.
