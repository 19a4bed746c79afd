# Two forms of syslog's header were not known

**Found by** a tester. rsyslog writes no colon after the tag of a message that came in RFC 5424's form, and its repeats then counted 2 for 10. HAProxy's `format short` gave the client `<6>127.0.0.1`.

**Cause.** A header had to have a date, and end in a colon.

**Fix.** It also ends at `[PID]`, or before `message repeated`. A priority with no date is dropped, so words keep their numbers.

**Tests.** `logfeed.TestRepeatsCountThoughATagHasNoColon`, and `logfeed.TestAnOddRequestCountsByNameAndByNumber`.

**Cost.** None.
