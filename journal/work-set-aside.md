# Work set aside

The rule for windows, the send budgets, cheaper joining and many repairs are in 37101b2b, an ancestor of this commit and the tip of the branch `round-session-1`. 7925e972 took them out, because CI does not pass on them. `git revert 7925e972` brings them back; keep this side's copy of any journal file that conflicts.

[Where the time goes](where-the-time-goes.md), [format 5](format-5.md) and [a cheaper epoch](a-cheaper-epoch.md) were written on that code, and refer to its commits, tools and notes.

## Mend these first

1. **`TestMemoryIsFlatUnderChurn` fails.** A node holds 667,896 bytes after 400 epochs and 876,650 after 800. That is 31% more, and the limit is 10%. The test also takes over twice as long as at ac96335f. The cause is not traced. Fates (`roster/absent.go`) made part of it, which 78435f97 mended. The test subtracts the estimate of `shelf.memory`, so check that against a heap profile too.
2. **A labelled answer had the right count and other sums,** once, in `TestShortAudit/short-overload` at 3e6ebd0d on a saturated machine. It may be a wrong figure. No commit addresses it.
3. **A cut-off node's dated write can miss or displace a sum,** with no flag, if all three keepers lose their disks. ac96335f keeps both writes.
4. **The checker takes any node that has lately run for a newcomer,** which excuses too many partial answers.

The other open finds are in that commit's `docs/known-issues.md` and `journal/bugs/untraced-under-overload.md`.
