# Repairs that inbound traffic paid for

**Found by** the review of 78fb152.

**How it showed.** The two tests of a node's restraint had lost the messages that its peers send it. With those back, a node behind a queue still sent 39% of its calm traffic, against a limit of 5%. A node that had been mute came back to only 86% of its rate, against 90%.

**Causes.**

- Each datagram that a node heard paid for one to its sender, of any kind and at any time. So two nodes behind a queue paid for each other's repairs with their own.
- A node that only acknowledges and sends once is never acknowledged itself. After 48 KB it took itself for mute, and acknowledged each peer only four times a second, which starved that peer's channel.

**Fix.** A node that is unheard or behind a queue must send a reply at once, but for one a second to each peer. A node that holds acknowledgements back, and has no message of its own under way, adds a probe to the next one. Earlier releases answer that probe. Repairs under a queue are now 3%.

**What failed.** The rule at first covered only queues, and a mute node then sent 59% of its usual bytes. The probe at first went with any datagram once half of the 48 KB was spent. That also changed what a starting fleet sends, where no acknowledgement had been held back, and two fault tests passed their limits.

**Cost.** A mute node sent 14% of its usual bytes in the test, where it had sent 12%. A reply that a troubled node cannot send at once may wait a second. No format changes.

**Tests.** `TestANodeThatNobodyHearsSendsLittleUntilItIsHeard` and `TestAQueueHoldsRepairsBackAndASlowLinkDoesNot`, with their limits unchanged.
