# Seen under overload, and not traced

None of these has a test yet.

**Random settling schedules** show these. 491931f3 has the first of each too.

- `settling` 3840625, 3840885 and 3841006, all with 60% loss, do not end within three minutes.
- In `settling-nat` 3820286 a node whose NAT changes its ports every 25 s finds no keeper for one read.
- In `settling` 3840410 a clone stops while its original is cut off, and a final window then grows. The manual lists that case, but the checker does not excuse it.

**The roster** errs on the safe side in these.

- If a region's last node is found to have gone only epochs later, the minutes in between stay owed. That was seen once on 72 real agents.
- A node that left inside a cut was expected for one epoch more than the checker allows, in one random schedule.
- After a fleet has shrunk from over 64 regions, `/v1/missing` may omit sites that have left, and not say `truncated`.
