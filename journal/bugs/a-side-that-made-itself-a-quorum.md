# A side of a cut made itself a quorum

**Found by** a tester on real agents, and by a review in the simulator.

**How it showed.** Two nodes joined the smaller side of a cut. One confirmed a write as `awaited`, and crashed. The minute was final with 1 of 1,000,001. With `--ephemeral` no crash was needed.
So too when most of a fleet started inside a long cut, or was redeployed there on empty disks, when a node changed sides, and when a cut-off node had a longer `--forget-after` than its peers.
And once crashes under new names passed 0.8% in each epoch, no minute was final.

**Cause.** Any majority could age nodes out, cover ids and make a process awaited.

**Fix.** [Only a quorum may](../quorum.md).

**Tests.** `quorum_test.go` in `lab/faults`, `TestARedeployOnEmptyDisksInsideACutLeavesOneSideFinal` and `TestRandomSchedulesAreTrueToTheirReceipts`.

**Cost.** A fleet that loses half of its nodes for good [needs an operator](../quorum.md#the-price).
