# A start deleted other programs' files

**Found by** a tester, on real agents.

**How it showed.** With `--data-dir /data`, the first start removed `/data/prometheus` and `/data/otlp` with all that was in them, and logged nothing. 78fb152 did so only for `otlp`.

**Cause.** A bequest must never be read twice, so the start that reads one deleted its folder, whole, and whether or not a bequest was there.

**Fix.** It deletes the bequest's two files, and the folder only if that is then empty. The totals for Prometheus are now in `prometheus-totals`, which is no other program's name.

**Test.** `TestTakingABequestDeletesNothingElse`.

**Cost.** None.
