# Seen under overload, and not traced

None of these has a test yet.

**Random settling schedules** show these. 491931f3 has the first of each too.

- `settling` 3840625, 3840885 and 3841006, all with 60% loss, do not end within three minutes.
- In `settling-nat` 3820286 a node whose NAT changes its ports every 25 s finds no keeper for one read.
- In `settling` 3840410 a clone stops while its original is cut off, and a final window then grows. The manual lists that case, but the checker does not excuse it.
