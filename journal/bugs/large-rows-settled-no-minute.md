# Large rows settled no minute

**Found by** a tester, on three healthy agents that each wrote one counter of 240,000 series with UUIDs as values.

**How it showed.** No minute was ever final, and windows by region lacked whole regions.

**Cause.** A row of 9 MB went whole after each close and at each level. The work made the nodes strained, so each send was followed by a rest of up to 30 s.
The newest row went first, so the open minute shut out the ended ones. Meanwhile spare copies, which are not paced, took three quarters of the bytes.

**Fix.** A large row travels as a patch against rows that the peer has, and is charged a sixteenth of its bytes. Its second copy goes by the ties, and the open minute takes turns with ended ones. See [large rows](../large-rows.md).

**Tests.** `settle.TestBusyHostsSettleMinutesOfMegabytes`, and the others of `settle/patches_test.go`.

**Cost.** A patch of 9 MB takes its sender 30 to 90 ms of CPU and a table of 7 MB. A node may keep the last version of its open minute in memory. Rows of up to 64 KiB travel as before.
