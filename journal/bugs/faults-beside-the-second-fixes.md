# Faults beside the second fixes of evictions and inputs

**Found by** a tester, on real agents at a95ea8ef. Each repeated, and passed with its trigger left out. 0.2.0 has all but the last.

| Trigger | Effect | Cause, by the code |
| --- | --- | --- |
| A new fleet with `--max-history 4MiB` imports 72 hours late in a minute. | The whole import is dropped for room. A window that has it and the minute of the import is **final with nothing** (3 runs of 4), and steps lack `truncated`. `history_full` is reported. | `noteDropped` records no time for evictions of the tree's minutes and hours, whose dated rows go by their booking. |
| An exporter restarts just as a metric leaves its page, or just as it returns. | The minute between has 6,001 of 12,000, and is final, unflagged and safe. | `scrape/gaps.go` ends an absence at a restart, and a gap is noted only if the total `Grew`. |
| A history by days spans days that were dropped for room. | It has one day of three, with no `truncated`. | Calendar steps go through `readOne`, which takes `ErrNoEpoch` for an empty step. |
| A log has `$remote_user $host`, or begins with an X-Forwarded-For that has a blank. | Fields by number move in some lines: 1,025 for 2,000, with no flag. | `splitCommonHead` takes `ann host` for one word, and a first address for a virtual host. |
| A new log is gzipped, and has no line end yet. | It counts 0 with no flag, until a line end comes by chance. | Only whole lines are judged. |
| `users,host=shop.example:443:2001:db8::1\|s` | The port joins the member, so 3 users count as 6. | `443:2001:db8::1` is an address. |
| `users,status=200:2001:db8:85a3:8d3:1319:8a2e:370:1\|s` | The line is refused and flagged, where 0.2.0 counted it. | The tag's value and seven of the groups are an address too. |

The last is a cost of refusing doubtful colons, which replaced a silent miscount.

Those of [scraping](a-scraped-gap-with-a-restart.md), [logs](words-that-moved-before-the-date.md) and [StatsD](an-address-after-a-tag.md) have since been mended.
