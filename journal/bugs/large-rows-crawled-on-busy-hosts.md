# Large rows crawled on busy hosts

**Found by** a run of three agents with 250,000 series, on cores that other work kept full.

**How it showed.** Live answers were mostly timely, but a patch of 1.2 MB took up to a minute, and held up all the node's other rows. One minute was final after 454 s.

**Cause.** The link took each wait for the CPU for a queue, and cut its rate. A patch whose reply was late was then sent again, though the peer had taken it.

**Fix.** A message of over 64 KiB of rows allows for the node's own lateness, as a reply to a reader does. After a patch gets no reply, its row is offered first. [Large rows](../large-rows.md#on-busy-hosts) has the numbers.

**Tests.** `settle.TestBusyHostsDoNotTakeTheirOwnDelayForAQueue` and `settle.TestAPatchWhoseReplyIsLostIsNotSentAgain`.

**Cost.** On a host that is both late and behind a narrow link, such rows may build a queue of twice that lateness.
