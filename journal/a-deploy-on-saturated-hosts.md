# A deploy on saturated hosts

**Found by** the audit of 1,000 labelled agents, on real agents. It is open.

**How it showed.** All agents restart in 45 s on 32 cores. At 0f52883 five epochs then were not whole, and 1,319 of 5,264 checks of a stop failed, many only for taking over 3 s.
The same plan had 668 at 43ad421, and none at 78fb152. Each is one run, and the machine is at its limit in all three.

**Cause.** Traced in part. A node sent 520 to 830 KB in an epoch of the deploy, against 330 to 420 KB at 78fb152, and 1.4 MB against 0.6 in the scale-in. Stops now hand over more records and wait for them, and at 43ad421 each start made about 100 asks for history.

**Tried.** [Serving readers in turn](readers-that-never-caught-up.md) ended a collapse that outlasted the deploy. It did not make the deploy itself cheaper.

**Left to try.** Count the deploy's bytes by kind on real agents, and put off refills and the repair of records while a host is strained.

**Test.** `TestADeployOnSaturatedHostsLosesNoReading` in `lab/faults` is expected to fail.
