# A feeder that first called after 15 minutes was taken for new

The check that opened this round found it. An agent stopped cleanly and started on an empty disk. Its feeder called 16 minutes later, was told of no write, and sent all again: 1,000 for 500, with no flag.

A process over 15 minutes old did not ask its keepers, and its stop told the next one that nothing was missing.

Now the first feeder's call asks at any age, for the rows from six hours before the process's start. That alone fails if a process lives for longer than that with no call, since the next one looks back no further.
So a process that lacks a known predecessor's log asks by itself after 15 minutes, and passes the marks on at its stop. That costs one read for each start on an empty disk.

The wait for a known predecessor also ended after two minutes if no read had succeeded. It now lasts until one does. OTLP's senders cannot wait so long, so their running totals are given up at that time.

`TestAFeederIsKnownHoweverLateItFirstCalls` and `TestTheDoubtAboutALostLogOutlastsTheProcessThatHadIt` show it.

A node that is away for over six hours and returns on an empty disk still knows no feeder. To look back for days would cost that read at every new node, since the roster has forgotten the name by then.
