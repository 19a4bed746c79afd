# Renamed agents abandoned their default folders

**Found by** the check that opened this round, on real agents. Three agents with no `--data-dir` came back under new names. Their logs and history were gone, and no problem was reported.

**Cause.** The default folder is named after the node.

**Fix.** The folder says where its agent listens: the network, the host's first hardware address, and `--bind`. An agent with no folder renames the one of a stopped agent that had its place.

Taking any free folder was rejected. Several agents may run on one host, and hosts may share a home, where a lock on a folder may not reach the others.

**Limits.** A folder gets its mark when this release first runs on it. An agent that changes its name along with its `--bind` or its network card starts on a new folder.

**Test.** `TestARenamedAgentKeepsItsDefaultFolder`.

**A name that had a folder** lost a dated write in another test. The agent took that older folder, and left behind the one with its log. It now takes the folder that was last saved at its place, and sets the other aside.
If the name's folder is from another place it stays, since a changed port looks the same. The test is `TestARenamedAgentKeepsItsFolderThoughItsNewNameHadOne`.

**A tester then found** that an agent with another key took the folder too. It must now have the history of the agent's own fleet.
