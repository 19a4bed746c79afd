# Records along a chain

**Found by** an outside check on real agents, in seven regions that each reach only their neighbours.

**How it showed.** Answers were whole, but two in five reads of labelled metrics by region failed, and windows lacked epochs.

**The cause.** A reader asks a record's holders directly or through one relay, and they may be six regions away.

**The fix.** If a search finds a holders' region silent, the node asks peers in other regions to fetch the record, and reads it from them. They may do the same (`recall/proxy.go`).

**What failed on the way.** Of 1,248 simulated reads at 10% loss, 44 still failed when each proxy first tried all sites in turn, which takes three seconds a hop.
With a search at once it was 23, with proxies asked after 0.6 s it was 7, and with a last round after all have failed it is 3. Those remain a known issue.

Later changes brought it back to 24 of 832. Every fetch searched all the silent regions again, which used up the allowance, and then the ways that worked seemed silent too.
A node now remembers for a minute which regions were silent, prefers proxies that it has heard itself, and asks again if it was too busy to ask any. That leaves 7 of 1,664, all of which the second try gets.
In those a lost datagram or a spent allowance breaks the way at some hop, and the 10 s do not last for another round. To follow the path that the total came down would avoid the search, and has not been tried.

The failed fetches end with 1 to 5 s of their read left. To fetch once more in that time took 19 failures of 3,328 down to 5, most of which then ran out of time.
It was not kept: it cures nothing, and it doubles the searches for every record that is really out of reach.

**Tests.** `TestAReadAlongAChainSucceedsByItsSecondTry`, and `TestLabelledMetricsAreReadByRegionAlongAChain` for what is left.

**Cost.** A new operation, which 78fb152 declines. A read of a record that is lost with its region takes longer to fail, and sets off searches in up to 13 regions along each way. A starved node neither asks nor serves.
