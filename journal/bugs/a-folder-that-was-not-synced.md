# A new data folder was not synced in its parent

**Found by** the check that opened this round, with strace. A write was `saved` though the folder's name had never been synced. No loss was shown.

**Cause.** `Claim` and `Save` made their folders with `os.MkdirAll`.

**Fix.** Both sync the parent of each folder that they make. A bequest's folder is left as it was, since a bequest is never synced.

**Test.** `TestEachNewFolderIsSyncedInItsParent`.

**Cost.** One sync for each new folder.
