# Evicted minutes passed for whole, and whole ones for evicted

**Found by** a tester, on real agents.

**How it showed.**

| Fleet | Window | Got |
| --- | --- | --- |
| New, with a small `--max-history`, after an import | From a quarter-hour | 72,000 of 84,000, `final` |
| Six nodes that evict at different paces | From a quarter-hour | 8,165 of 11,165, with nothing owed |
| With `--max-history 2MiB` | Minutes 7 to 41 of an hour | 9,528 of 18,849, `final` |
| Calm, with default settings | By region, from 5 past the hour | 107 of 5,107, `owed` for good |

**Cause.** A replica cut an hour into quarters if the hour outweighed its minutes, and no older minute was held. That is a guess both ways.
A metric shard has no row of a minute with none of its metrics, so a sound hour outweighs its minutes. And a dated write that some node below has no room for arrives only in its hour, whatever minutes the replica has.
The fleet's hours were never cut at all. An end inside a quarter was rounded inward with no sign.

**Fix.** Each hour already says how many node-epochs with readings each quarter has. Where an hour outweighs its minutes, the replica compares those amounts (`settle/cut.go`). For a quarter whose minutes are short:

| The read | Gets |
| --- | --- |
| Has the whole hour | The hour |
| Has calendar bounds on quarter-hours | Those quarters of the hour, and the minutes of a last part-quarter |
| Has another calendar bound there, over an hour old | A refusal |
| Any other | The minutes, and is owed if a dated write is missing |

An hour that has changed within 20 s may only be ahead of its minutes, so it causes no cut and no refusal unless the replica has evicted there.
A window with a bound on a quarter-hour inside a day whose hours have been evicted is refused too.
A window of the last eight days is not `final` if the replica has dropped some of its hours whole, or minutes before their hour was made. Before the fleet's first epoch, that had passed for a time with no writes.
The first form of this fix left out those minutes, and a tester got a `final` 1,200 of 2,700.

| Other option | Why not |
| --- | --- |
| Go by the replica's own floors | They are lost at a restart, a new replica never had them, and the row may have been refused further down. |
| Have the reader ask again for a cut when metric shards disagree | Metric shard 0 may itself be short, and it needs a new field in the query. |
| Refuse every read that meets short minutes | A sliding `window=3h` on a fleet that evicts would never be answered. It has `missing_epochs`, and is not `final`. |

**Left.** A window on whole hours inside a day of over eight days ago whose hours have been evicted is `final`, with `missing_epochs`. See also [dropped-hours-after-a-restart.md](dropped-hours-after-a-restart.md).

**Tests.** `faults/window_gaps_test.go`, and `settle/expire_test.go`.

**Cost.** A read loads the heads of an hour's minutes once more if it has a part of that hour, the hour outweighs them, and the read has calendar bounds or the hour has dated writes.
Choosing the rows among the 4,200 of a full shard took 2.1 to 3.0 ms against 1.7 to 2.4, in two runs each.
