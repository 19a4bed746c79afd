# An archive in the making

**Found by** a tester, with real agents and logrotate.

**How it showed.** With `compress`, about one rotation in four made an exact epoch `incomplete`, and the follower exit with 1. No count was wrong.

**The cause.** While gzip writes the old file's archive, that has a rotated name and the present time. It passed for a second rotation that had gone unseen. The search for those in other folders had made it commoner.

**The fix.** An archive whose source is still beside it, and is the file that was just read, is no rotation.

**Test.** `TestAnArchiveThatIsBeingMadeIsNoSecondRotation`. It costs one `stat` for each archive at a rotation.
