# Inputs took a step of the clock for time

**Found by** a tester, on real agents.

| What happened | Cause |
| --- | --- |
| After a node's clock was set right by a few seconds, a scraped counter read 600 to 1,900 for 1,000, with no flag. | Two scrapes looked an epoch apart. |
| After all clocks went back 20 s, an OTLP sender's minute was spread over four epochs, with no flag. | Its dates agreed with the node's. |
| After a step back of an hour the scraper slept for that hour, and nothing was flagged. | Its next sleep, and its promise, were reckoned by the wall clock. |

Both inputs now compare the wall clock with the monotonic one. After a step the scraper starts from new bases, and OTLP's metrics are flagged until the reports that span it have been spread.
That was not enough: a sleep that began before the step ended at the wrong moment, so the new base was 14 s before the next scrape. Now any two scrapes that are over 5%, and half a second, from an epoch apart are flagged.
No sleep of the scraper lasts over two epochs, and every feeder's promise moves back with the clock.

**The cost.** Each step of over 250 ms, at the usual epoch, loses one scrape's growth and flags OTLP for about two minutes. Slewing is no step.

**Tests.** `TestGrowthAcrossAStepOfTheClockIsFlagged`, `TestGrowthBetweenScrapesThatAreNotAnEpochApartIsFlagged`, `TestAStepOfAllClocksIsFlagged`, `TestAStepBackDoesNotPutTheScraperToSleep` and `TestAStepBackOfTheClockPutsOffNoPromise`.
