# A gauge that spoiled all promises

**Found by** an independent test of the Go recorder.

**How it showed.** A recorder had a gauge whose name the agent refuses. After one restart of the agent, the program was killed, and its counter read 20 of 39 with no flag.

**Cause.** A gauge that has missed its epoch is not sent. That passed for the agent's having taken its name, so the name went into every later promise, and each of those was refused.

**Fix.** A metric is promised only once the agent has taken a write of it.

**Test.** `recorder.TestAGaugeThatWasNeverSentIsNotPromised`.

**Cost.** None.
