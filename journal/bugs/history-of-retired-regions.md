# The history of retired regions

**Found by** a tester, on real agents.

**How it showed.** Six nodes were replaced by six in other regions, and then ran `leave`. With no fault, up to 7 of 10 past epochs of a labelled metric could not be read, and breakdowns failed in 11 fleets of 11.

**The cause.** A record's holders were drawn only from the regions that its epoch had counted. The leavers did hand their records on, but their heirs found nobody in those regions, and readers looked nowhere else.

**The fix.** When a record's own sites fail, it goes to further ones, drawn in the same way from the other regions of the newest total. A reader searches those too, if that total has nobody left at one of the record's own.

**Test.** `TestHistoryOutlivesTheRegionsThatMadeIt`.

**Cost.** While a region is cut off or retired, a read that finds no holder at once searches up to twelve sites, not six. No format changes.
