# An unreachable node that still heard its peers

**Found by** a tester, on real agents.

**How it showed.** An agent was restarted with an `--advertise` that nobody could reach. It took no part, and listed no problem for a minute. A new agent says `unreachable` within 6 s.

**The cause.** Only a node that heard nobody asked for a reply at its source address. The peers went on sending to the address that they remembered, and each datagram put that off for 20 s.

**The fix.** What matters is whether any reply has come. A process that has had none after three polls for the time asks one peer in each further poll to reply at the source.

**Test.** `TestANodeThatRestartsWithAnUnreachableAddressSaysSoAtOnce`.

**Cost.** One more hello in each such poll.
