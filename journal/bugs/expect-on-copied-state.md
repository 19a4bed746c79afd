# `--expect` on copied state

**Found by** a tester, on real agents.

**How it showed.** A fleet that was restored from copies, with `--expect 5` and one seed of three down, said `partial` with 5 of 5. The manual says that the flag overrules the doubt about copies.

**Cause.** A copy keeps the ledger unsure, and an unsure ledger listed every seed that was not reached.

**Fix.** With `--expect`, seeds are listed only until most have been reached.

**Test.** `TestExpectOverrulesCopiedStateWithASeedDown` in `lab/faults`. It costs nothing.
