# Notes after a key rotation

**Found by** a tester, on real agents.

**How it showed.** A node had two feeders of one metric. The key was rotated, the agent restarted later, and one feeder stayed away. The metric read 100 for 200 with no flag, in 6 runs of 6.

**Cause.** The notes in which an agent lists its feeders bear the key ids of their time, and are written only when the list changes. After a rotation they all passed for another network's.
A note whose save had failed was likewise never written again, and neither that nor a damaged one was a problem in `status`.

**Fix.** A note is read under any key, since it can only flag figures and know repeats. Network, region and name must still match. A failed save is tried every second, and both faults are reported under the saved state's codes.

**What was not chosen.** Saving each note again when the keys change would miss a node that is down for the rotation.

**Tests.** `TestANoteOutlastsAKeyRotation`, `TestANoteIsSavedOnceTheDiskTakesIt` and `TestADamagedNoteIsAProblem`.

**Cost.** A node that moves to another fleet under the same names flags its old feeders for a few epochs.
