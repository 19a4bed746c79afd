# Rows were forgotten for want of descriptors

**Found by** an independent test of the operator's tools.

**How it showed.** Six agents with a limit of 1,024 descriptors each got 1,020 waiting reads. In 2 fleets of 3, a window then read 0 or 100 of 4,800, and was `final`. A lone agent stayed short until a restart.

**Cause.** A file of rows is opened again after 200 ms. The store took any failure of that for the loss of the row, and the keeper then answered from what was left.

**Fix.** A read waits while descriptors or memory are short, as it does for a disk that hangs. Reads of windows may fail meanwhile.
Any other error, such as EIO, still has the keeper forget the row and ask its peers for it.

**Test.** `TestARowOutlastsAShortageOfDescriptors` fails without the fix.
