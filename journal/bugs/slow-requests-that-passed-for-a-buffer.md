# Two slow requests passed for a writer's buffer

**Found by** a tester, with real HAProxy. Two requests of 3 s ended together, and the quiet log stayed flagged from then on.

**Cause.** Two lines that are dated well before they appear are the sign of a buffer. HAProxy dates a line by its request's start.

**Fix.** The time of such a line is its date plus its last timer. One with no timers, as for a failed handshake, is no sign of anything. A backlog's lines now also count in the minute in which their requests ended, as live ones do.

Apache dates by the start too, and logs no duration. Two of its slow requests that end together after a silence look exactly like nginx's buffer, and flag the log until its next prompt line.

**Test.** Three cases of `follow.TestSignsOfABuffer`.

**Cost.** None.
