# One hung disk took the history from every node

A tester of the core found it. While one disk of five hung, `window=7d` gave 503 after 13 s on all the healthy nodes, for 164 s.

Reads go to one keeper. It acknowledged each, so it never seemed slow, and no other was tried. It gave up keeping only when a sum or a transfer was stuck, and those seldom touch the disk.

A keeper whose store takes 2 to 4 s over one row now fails that read, and all later ones until the row comes. The search then asks the next keeper. A slow sum does not count, so large reads are not repeated.
`settle.TestAKeeperWhoseDiskHangsLeavesReadsToTheOthers` shows it.
