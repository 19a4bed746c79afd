# A replayed datagram kept the fleet partial

**Found by** the review of 78fb152.

## How it showed

Someone without the key sent one recorded datagram of format 2 again every few seconds. Every answer of the fleet was `partial` meanwhile.

## The cause

A datagram that opened under the key with another version byte was a sign of another release, whatever its age. A node without peers took any datagram for a caller in the same way.

## The fix

Format 2 has the same header as format 3, so the time in it can be read. A datagram is a sign only if it was sent within 5 s of now. Later formats must keep the header as far as that time.
Remembering the datagrams that were seen would not do: each recorded one would still buy 30 s.

A lone node may have the wrong clock itself, so it also heeds a caller whose times move on.

`TestAnotherReleaseUnderTheSameKeyMakesAnswersPartial` and `TestALoneNodeTellsACallerFromAReplay` show it. The first used to send a datagram of zeros, which is now a stale one.

## The cost

An agent of another release whose clock is over 5 s off is no sign.
