# A quick rotation of keys reset quotas

**How it showed.** A tester's script rotated the network key in half a second, and then killed the agents. Their spent quotas were open again.

**The cause.** The ledger's folder was stamped with the new keys at its next save, up to a second later. The old stamp had no key in common with the new file, so the folder passed for another fleet's.

**The fix.** New keys make the save urgent, which takes 10 ms and a sync.

**Test.** `agent.TestALedgerIsStampedAtOnceWhenKeysChange`.
