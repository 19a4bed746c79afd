# What a full store evicts

**Problem.** A store over `--max-history` dropped the period that ended first, of any kind. At a CDN's load a disk grows by 9 MB a minute, nearly all of it minutes and live epochs, which are kept for six hours.
So 1 GiB held two hours, every older day went to make room for them, and nothing was reported. Three real agents with 48 MiB lost five days of a small counter within 11 minutes of such load.

**Decision.** Rows fall into seven classes, each with a floor of its own. Detail goes first: minutes of over an hour ago, and hours of days that can no longer grow. After that a pool loses rows only while it is over its share: half for minutes, an eighth for the tree's hours, and three eighths for the history.
`history_full` is raised when all but the detail takes 80% of the ceiling, so before the first loss.

| Other option | Why not |
| --- | --- |
| A fixed order with no shares: all detail, and then the oldest | The open hour has no coarser row yet. If it alone passes the ceiling, every old day still goes, and frees almost nothing. |
| Evict the last hour's minutes as soon as their hour is made | Most windows begin or end among them. A minute at the end of an hour would go before it had turned final. |
| Let the open hour pass the ceiling | It is 540 MB at that load, and a node with no folder keeps its rows in 32 MiB of memory. |
| Add up the open hour piece by piece | A sum of some minutes cannot take a late row for one of them, and cannot be told from a sum that lacks rows. |
| Forecast the 35 days from the newest rows | Not built. One backfill would raise a false alarm. |

**What it needed besides.** A peer that has evicted a minute refuses it, and its writer then took it for untaken for six hours. Such a minute now counts as taken with its hour, as an expired one does.

The first version waited for every due sum before it dropped a part. A steady backfill keeps its hours due, so the store stayed over its ceiling. The floor now rises first, and an hour that has been made once holds nothing up.

**Cost.** A reply lists up to seven floors, and none on a calm day. A store that is over 80% full goes through its index once a minute, and at each beat in which detail is not enough.

**Tests.** `evict_test.go` in `settle`.
