# A sixth tab hung the dashboard

**Found by** the review of 78fb152.

Over HTTP/1.1 a browser has six connections to a host, and each tab's stream held one for good. With six tabs no other request could start. The sixth never loaded
its figures, and the others kept old windows under a green badge, since their streams still ran.

A tab asks for the agent's status when its stream opens, and in each epoch. If that takes a second, it now closes its stream for a second, and then catches up as after a lost link.
`TestMoreTabsThanConnections` opens seven tabs. With the earlier page it fails at the sixth.

| Tried or weighed | Result |
| --- | --- |
| Reopening the stream at once | Six tabs worked, but a seventh never finished loading: the stream took each freed connection back. It now waits, and has a low priority. |
| Closing the streams of hidden tabs | It does nothing for six windows. Not written. |
| Polling in place of a stream | It would cost every tab requests, to mend a rare case. Not written. |

From the sixth tab on, figures come some seconds late, and the tabs that take turns fetch from the history what they would have had from the stream.
The same happens to one tab on a link whose round trip is over a second.
