# A scraped series that came back at its old value was lost

**Found by** a tester, on a real agent. An exporter let idle series expire, and had no `_created`. Each rare error made its counter anew at 1, and all but the first read 0 with no flag.

The table keeps a vanished series for an hour. On its return the series had not risen, and a gap was flagged only if there was a rise.

Now a series that the last page lacked flags its metric if it comes back above 0. Nothing is added, since a series that was only hidden sends the same bytes. An unchanged `_created` shows that it was hidden, and spares the flag.
A series that expires and is back at its old value between two scrapes leaves no trace on any page.

**Tests.** Three cases of `TestCounters`. The one named "idle series that expires" had asked for no flag at the return, which was this bug.

**Cost.** An exporter that hides idle series and shows them again has one flagged epoch at each return.
