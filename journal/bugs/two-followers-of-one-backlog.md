# Two equal followers both delivered a backlog

The check that opened this round found it. An agent was killed, and a second follower began just after its restart. The window had 2,000 lines for 1,000, flagged.

Equal followers share an id, so the agent refuses whichever comes second to a number. But the first one's heartbeat had got no reply, and it skipped that number. The second used it for the same lines.
A follower also took any `duplicate` for its own first try, if that had got no reply.

Now a heartbeat in doubt is repeated before the next number is used. A `duplicate` is the follower's own only if the agent's latest request has that number, and no other position. It costs one request after each outage.

`TestAFollowerWithARequestInDoubtGivesWayOnlyToAnother` shows both.
