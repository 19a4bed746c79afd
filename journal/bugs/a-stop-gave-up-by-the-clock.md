# A stop gave up by the clock

**Found by** the review of 78fb152.

**How it showed.** Of 24 real agents with 4,990 long series each, 18 got SIGTERM. In the first two of three trials 10 and 2 of them lost their confirmed writes, and the third lost some too, with no datagram dropped on purpose. So did agents on starved hosts, and one that was cut off for a few seconds.

**Causes.**

- The hand-over ended after 1.8 s, even while a peer was taking it.
- Each summary of half a megabyte went whole to three peers at once, and then to two more for each that was slow. Most of those were stopping too, and said so only once they had all of it.
- A node that had adopted many summaries offered each to every peer, and its retries to those that had gone used up its allowance before it came to the one that stayed.
- A summary that a total had counted was neither handed over nor saved. When the whole fleet then restarted, the total went with it.
- A record was offered to 16 successors and then dropped, though other peers were known to stay.

**Fix.** A stop ends after 1.8 s only if nothing is left without a taker. Otherwise it goes on:

- for a second after each datagram from a peer that may be taking something, and after each pause of its own;
- until every peer has been tried;
- for as long as the readings can count, if most peers have said nothing. If most have said that they are stopping, the disk is the better place.

Heavy summaries, or many, go only to peers that have answered a knock, and a heavy one goes to one peer first. Spare copies may fill only half of an adopter's room.
After 1.8 s the node leaves the engine, so that no total waits for a process that lingers. Records that find no successor go to the peers that took a summary.

**What failed.** Only lengthening the wait left 2 to 4 of 18 lost, because the needless copies kept the survivors busy. Taking any datagram from a peer with an open offer for progress made a stop of the whole fleet take 2.7 s: a late refusal looked like a copy under way. Peers that are known to be stopping now give no hope.

**Tests.** `TestAMassStopOfLargeSummariesLosesNone`, `TestAStopOnBusyHostsHandsOverTheOpenEpoch`, `TestAStopOutlastsACutOrAPauseOfItsPeers`, `TestTheClosedEpochOutlivesARestartOfTheWholeFleet`, `TestAStripeThatIsMadeDuringAStopOutlivesItsRoot`.

**Cost.** The 18 large stops took 2.6 to 5.1 s, where they had taken 2.0 to 2.4 s. Twenty ordinary stops in a fleet of 12 with 600 series took a median of 0.04 s, or 0.12 s at 10% loss, as at 78fb152.
Stopping all 12 at once took 2.4 to 2.6 s, against 0.3 to 2.3 s. An agent with readings that nobody hears takes up to 22.5 s, so the unit and the DaemonSet allow 30 s. Every stop now sends the closed epoch's summary too.
The hand-over message has new fields at its end, which 78fb152 ignores.
