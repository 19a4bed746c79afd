# A final breakdown was ahead of the final total

Random schedules with dated writes found it. A minute was final with 91 writes by region, and 2 s later with 89 for the fleet.

A late write reaches its region's rows some seconds before the fleet's. A breakdown was open only if the regions had less. It is now open unless they hold the same.
`body.TestRegionsMatchTheFleetOnlyIfTheyHoldTheSame` shows it.

The same schedules showed that a write which is dated and confirmed during a cut makes a final minute larger on its own side only. To prevent that, a side without a majority would have to reopen all its history, so it stays a known issue.
