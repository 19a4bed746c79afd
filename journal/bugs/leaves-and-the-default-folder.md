# Leaves and the default folder

**Found by** a tester, on real agents.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| A node left, and the rest restarted with a longer `--epoch` within six epochs. They expected it again, and said `partial`. | The saved leave kept its epoch's number, which now lay centuries ahead. | Such leaves are taken off the count when the state is read. | `TestANodeThatLeftIsNotExpectedUnderALongerEpoch` |
| With no `--data-dir`, a new agent did not wait for one that was stopping. It took a second folder, without the saved readings, or found its port in use. | Only a named folder was waited for. | Both are. | `TestAStartWaitsForAPredecessorInTheDefaultFolder` |

**Later.** [A leave in the epoch of a start](a-leave-in-the-epoch-of-a-start.md) was mended too.

**Cost.** A start with the default folder may now wait for up to 31 s.
