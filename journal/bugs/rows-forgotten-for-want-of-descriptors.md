# Rows were forgotten for want of descriptors

**Found by** an independent test of the operator's tools.

**How it showed.** Six agents with a limit of 1,024 descriptors each got 1,020 waiting reads. In 2 fleets of 3, a window then read 0 or 100 of 4,800, and was `final`. A lone agent stayed short until a restart.

**Cause.** A file of rows is opened again after 200 ms. The store took any failure of that for the loss of the row, and the keeper then answered from what was left.

**A first fix that failed.** A read waited while descriptors were short. That held up all other rows, so a stop took 22 s and lost 54 of 60 unlogged writes. When a signal ended the wait, the row was forgotten again, as on EIO.
A tester of it also read a `final` 0 of 4,800 in one fleet of five. The simulator showed two ways to an empty read. A search whose fetches from the keepers had failed believed a node that held nothing. And after 30 s those keepers declined, so readers no longer asked them.

**Fix.** The store tells a row that is gone from one that it cannot read now. The second stays in the index with its weight, and is tried again at each beat. Other rows leave meanwhile, and a stop counts it as stranded.
After 30 s its node leaves the keeping to others. A read also asks the keepers that decline because of their disks, and takes nothing lighter than any has said that it holds.

**The same mistake elsewhere.**

| Where | What happened | Now |
| --- | --- | --- |
| A file of rows at a start | Its rows passed for absent until the next start. | It is tried before each write. Until then the node answers no read of earlier times. |
| The store's journal at a start | It was deleted unread. | The same, and nothing is written until then. |
| An earlier process's row in the log | It was passed over, and no stop reported it. | It is tried again, and counts as untaken. |

**Cost.** A read whose heaviest keeper fails asks again every 2 s, and may give up where it took a lighter copy. A file that stays unreadable must be mended or deleted.

**Tests.** `TestRowsThatNoKeeperCanReadAreNotTakenForAbsent` fails without either rule of the search. The others are beside it, with `TestAFileThatCannotBeReadAtAStartIsReadLater` and `TestALoggedRowThatCannotBeReadIsTriedAgain`.

**The folder itself.** An independent test of the store took away its permissions at a start, and gave them back 45 s later. A window then had 23,506 of 68,291, with no problem shown, since the folder had passed for empty. Its journal could also be deleted unread.
The folder is now listed again before each write. Until that succeeds nothing is written to it, and reads of earlier times go to other keepers. `TestAFolderThatCannotBeListedAtAStartIsListedLater` shows it.

**Not covered.** This was found by reading. A `log` that cannot be listed is reported as `log_damaged`, and its rows wait for the next start. What [followed from a `--data-dir`](another-fleets-rows.md) that cannot be listed is open.
