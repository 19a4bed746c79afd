# Writes that fitted nowhere were confirmed

**Found by** a reading of the code.

**How it showed.** A lone simulated node with a full disk confirmed 252 large dated writes. Once the disk had room, its window had 212.

**Cause.** With 48 MiB waiting for the store and 32 MiB for the log, new rows were dropped to bound the memory. Their writes had been confirmed.

**Fix.** At that point the node refuses writes, and drops no row. It takes them again once the log or the store does.

**Cost.** Live answers then lack that node's readings too.

**Test.** `faults.TestAWriteThatFitsNowhereIsRefused`.
