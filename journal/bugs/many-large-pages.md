# Scraping within its ceilings took an agent to 1.3 GB

**Found by** a tester, on a real agent that scraped 100 targets of 10,000 series each. Its peak was 1,282 MiB, where the manual allows for 400 MB.

**Cause.** Each target had ceilings of its own, and nothing bounded their sum.

**Fix.** All pages together may have 250,000 selected series, with four buckets counted as one. A page that finds no room fails its scrape while it is being read, which flags its metrics and names the cause. A target keeps the room of its last page, so the same ones count in each epoch.
The same case peaked at 380 MiB in one run. On three busy cores about half of its epochs had the 25 pages' growth, and the others ran out of time. All were flagged.

What a target remembers of series that have gone still has only its own bound, of 20 MiB. Many targets whose series keep changing can so take more. That was not measured.

**Test.** `scrape.TestAllPagesTogetherHaveACeilingAndTheSameOnesCountInEachEpoch`.

**Cost.** An agent that scraped more, with memory to spare, must now select fewer series.
