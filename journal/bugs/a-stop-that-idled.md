# A stop idled for 300 ms before it began

**Found by** `recall.TestOnRealProcesses`, which failed about one run in eight with "no set of processes was found for fingerprint".

**How it showed.** The checker could not say whom an answer counted. A search of all 2^24 sets of processes found the set at once: it had four that got SIGTERM up to 300 ms before the epoch opened.
A lone agent took 310 ms to exit, against 7 ms for 78fb152.

**Wrong guesses.** That it was a double count. That the stop was waiting to hear of a replacement, as it does after a pause.

**Cause.** A stop first lets its feeders save their notes, for up to 300 ms. The notes of Prometheus's pages never ended if nobody had scraped the agent, so every such stop waited in full.
Meanwhile the agent had neither saved nor handed over its readings, and went on into the next epoch if one opened. It was rightly counted there.

**Fix.** The notes end at every stop. A slow disk can still put a stop off by that long, so the checker's search now considers a process that was told to stop up to 300 ms before the opening.
It still demands that the marks add up and that the figures are those processes' readings.

**The same test's other failure.** It asked `peerstat answer` for the newest epoch half a second after its close, and demanded exit status 0 of an answer that could still be revised. In 2 of 48 runs on
starved cores that answer was partial. The test now asks for the final epoch that it has just checked.

**Test.** `TestTheNotesEndWithTheStateThoughNobodyScraped`.

**Cost.** None.
