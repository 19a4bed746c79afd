# A verdict on a clock that was forgotten

**Found by** `TestClocksThatGoWrongTogetherSitOut`, once another change had redrawn its losses.

**How it showed.** Twenty nodes were restarted 2 s ahead. One of them sat out for a while, then listed no problem and confirmed writes that no answer would count.

**The cause.** Each poll's verdict went by the replies of the last 15 s alone. At 10% loss, and with most hellos over the allowance, those could all be from nodes with the same wrong clock.

**The fix.** What a vouched peer has said stands for a minute, unless that peer agrees after all, or vouched peers do.
It does not stand for ever, since the majority's clocks may have been the wrong ones, and no peer is vouched for while they are being set right.

**Test.** `TestClocksThatAreAsWrongDoNotOverturnAVerdict`.

**Cost.** A node with a right clock can sit out for up to a minute longer, if the majority that contradicted it is corrected and then needs it.
