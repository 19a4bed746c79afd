# A counted node listed as restarted

**Found by** a tester, on real agents, in about 20 of 1,200 lists of missing nodes.

**How it showed.** A node restarted cleanly and was counted through its hand-over. The list named it as `restarted`, in the place of one that was really lacking.

**The cause.** Watchers abroad have no roll, so they asked the new process, which said that it had sat the epoch out. Watchers at home said that it was present. The later account won, by whole seconds.

**The fix.** The new process looks for itself in the roll before it says so. An account from the roll outranks any other.

**Tests.** `TestANodeThatIsCountedThroughItsRestartIsNotMissing`.

**Cost.** None is known.
