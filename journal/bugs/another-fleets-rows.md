# A data directory that could not be listed gave another fleet's rows

**Found by** reading the code, after the same fault of [a folder of rows](rows-forgotten-for-want-of-descriptors.md).

**How it showed.** Three real agents took 300 writes and stopped. They then started with another key, while `--data-dir` had the mode 0300. The new fleet's window had the old fleet's 300.
With the mode 0000, put right 50 s later, it had them too. Back on the first key, that fleet then had no history at all, since its folders had been stamped as the other's.

**Cause.** A failure to list the directory passed for an empty one, and a stamp that could not be read for the fleet's own. So the agent took `rows-1` and `log`.

**What was tried, and undone.** 42d225e3 made such a choice a guess. Nothing in that folder was read, written or stamped until the same search succeeded and found it again. That kept the two fleets apart on real agents.
An independent test of the fix then found three faults, in 3 runs of 3 where it counted them:

| Case | With the fix | Before |
| --- | --- | --- |
| The agent is run once as root, which leaves stamps that the service cannot read | Logging ended until a `chown`, and a crash lost a counted write | The stamps were replaced, and nothing was lost |
| Keys rotate while the folder cannot be read | Its own log passed for another fleet's, and a `saved` write was lost | Nothing was lost |
| The volume is mounted just after the start | Another fleet's rows, with no sign | The same |

The first takes one ordinary mistake, and the bug takes two fleets in one directory and a fault. So we undid the fix.

**The mend.** A folder's name is now a hash of its fleet, so an agent that can read nothing still knows which path is its own. It guesses nothing and waits for nothing, and a volume that is mounted late is covered too.
A start that can read the stamps renames the fleet's folder, which brings along those of earlier releases and of earlier keys. `store.FleetFolders` replaces the two searches, of the log and of the rows.

**What is left.** If the first start after an upgrade or a rotation of keys cannot read the directory, it makes a second folder. Later starts use the older one, so what only the second had stays owed.

**Argued, and not built.**

- Links with the fleet's name beside the old folders would have kept the names `log` and `rows-1`. But a link dangles when its folder is deleted, and some file systems have none.
- A random name for a guess hides the fleet's own log whenever the guess was right, which is nearly always.
- To refuse the start is simpler. But a bad disk would then take its node out of every answer.
