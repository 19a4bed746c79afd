# Rows were forgotten for want of descriptors

**Found by** an independent test of the operator's tools.

**How it showed.** Six agents with a limit of 1,024 descriptors each got 1,020 waiting reads. In 2 fleets of 3, a window then read 0 or 100 of 4,800, and was `final`. A lone agent stayed short until a restart.

**Cause.** A file of rows is opened again after 200 ms. The store took any failure of that for the loss of the row, and the keeper then answered from what was left.

**Fix.** A read waits while descriptors or memory are short, as it does for a disk that hangs. Reads of windows may fail meanwhile.
Any other error, such as EIO, still has the keeper forget the row and ask its peers for it.

**Test.** `TestARowOutlastsAShortageOfDescriptors` fails without the fix.

**What the fix broke.** A tester of it found that the waiting read held up all other rows. A stop then took 22 s and exited with 6, and 54 of 60 unlogged writes were lost.
A signal now ends the wait, which `TestAStopDoesNotWaitForDescriptors` shows. A running agent's rows still wait until the shortage ends.

**Still open.** That tester read a `final` 0 of 4,800 in one fleet of five, and could not repeat it. All were whole afterwards.
By reading, `stepSearch` skips the keepers whose fetch has failed, and then believes a node that holds nothing, though those had said that they hold more.
