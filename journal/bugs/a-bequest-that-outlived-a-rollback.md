# Prometheus's totals came back after a short rollback

**Found by** a tester, on real agents.

**How it showed.** A node went back to 78fb152 and was upgraded again within two epochs. Its totals went 900, 0, 100, 1,100, so `increase()` gave 2,400 for 1,500.

**Cause.** The saved totals must reach only the very next process, which deletes them. 78fb152 does not know the file, and left it for the third.

**Fix.** They are ignored if the saved state is 78fb152's, which shows in its lack of a birth time. On a file system that keeps no birth times that cannot be told, and the window of two epochs remains.

**Test.** `TestABequestIsNotTakenOnceAnEarlierReleaseHasRun`.

**Cost.** None.
