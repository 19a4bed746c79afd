# An `--expect` that rewrote the past

**Found by** a tester, on real agents, by following the manual's steps for a change of `--network`.

**How it showed.** Nine agents with `--expect 9` changed networks in batches, and the first batch's final answers were `partial` 3 of 9. Once the flag was taken away, the history gave those epochs as `converged` 3 of 3. Lowering the flag after a scale-in did the same to an earlier outage.

**Cause.** The status of a past answer was worked out from its total and from the flag of the process that was asked. The flag was not kept with the answer.

**Fix.** It is now one of the answer's caveats, on disk and in a refill. It replaces the fleet's count only in a process that has the same flag. In any other it can only raise that count, and so can the process's own flag.

**What we rejected.** Keeping it only on the node's own disk. A node with a new disk, or one whose network has changed, has its history from peers. Taking a peer's flag as it is would let one agent's low setting make another's short answers `converged`.

**What a tester broke.** At first the answer's flag hid the process's own, and a restarted node took a peer's with an answer that it had given itself. So where flags differed, `partial` 8 of 12 became `converged` 8 of 8. The higher flag now holds, and a node keeps its own for the answers on its disk.

**Tests.** `TestAnotherExpectMakesNoFinalAnswerConverged` and `TestARestartGivesNoFinalAnswerAPeersExpect`.

**Cost.** One more byte or so for each answer in a refill. An answer that was `converged` only by a low `--expect` is `partial` once that flag is changed, and so is one that was fetched from 78fb152. Raising the flag still makes past answers `partial`. Answers that 78fb152 gave under a high one do not carry it.
