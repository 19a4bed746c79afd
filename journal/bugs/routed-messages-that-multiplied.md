# One node sent 115 MB of roster messages in an epoch

**Found by** `peerstat-lab fuzz --mode slow`, seed 8800030: 205 nodes in one region, whose links all became 200 to 400 ms slower.

**Cause.** A message for a shard's replica is routed, and each hop repeats it until it is acknowledged. A node passed on every copy that it got, so the copies multiplied along the route. One check reached a replica 4,329 times. Each time the replica asked for the entries, and the primary sent all 203.

**Fix.** A node remembers the hashes of the routed messages that it has taken for 3 s, and passes each on once. The hash covers the hops that are left, so a message that comes back is still routed. Questions have ids, so a user's retry is another message. In that schedule no replica then asked over 26 times.

**Test.** `roster.TestARoutedMessageThatComesAgainIsPassedOnOnce`.

**Cost.** At most 1,024 hashes on a node.
