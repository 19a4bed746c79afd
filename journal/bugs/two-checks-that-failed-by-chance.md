# Two checks that failed by chance

**Found by** repeated runs on a busy machine.

**A right window broke the audit.** A starved node had no answer for an epoch, and fetched its peers' later. The judge took the node's 503 for its last word, and so found one epoch too many in its window.
A window may now have such an epoch, but only as some peer gave it as final, and its checksum must match. Its other figures are then tested against that answer. `TestAWindowMayGainOnlyAFinalAnswerThatAPeerGave` shows it.

**`TestStandardDays` failed once under load.** Its output was not kept, and we did not see it fail again. Its only use of real time was the limit of three minutes for a run, of which the longest day took 44 s beside other work.
The limit now counts the run's share of the CPU that the process gets. On an idle machine that is the same. `TestARunIsGivenUpForItsOwnCPUAlone` shows it.
