# Requests' lines were passed over in silence

**Found by** a tester, with real nginx. Over HTTP/2 it logs `"-" 000 0` for a request with too large a cookie. 6 of 10 lines counted, with no flag and an exit status of 0. A status of `-`, and Apache's identity column, did the same.

**Cause.** A line that did not fit the common format had none of its fields, and a line with none of the wanted fields is taken for another message.

**Fix.** All three are read. Once most of a log's lines have had a proper request after the date, any text there is a request. A request's line in which `status` or `bytes` is still not found is a fault.
Real servers showed three ways in which a client could flag a log, and so block safe reads. Those are closed too:

- A connection that fails makes HAProxy write a message, which was a fault if fields were given by number. The known messages of nginx, Apache and HAProxy now have no fields.
- A request or a header that ends in `{` passed for the start of JSON.
- nginx logs four bytes for each that it escapes, so one request could pass the 64 KiB of a line. The limit is now 256 KiB.

**Tests.** In `logfeed`: `TestAnOddRequestCountsByNameAndByNumber`, `TestARequestsLineThatCannotBeReadIsFlagged`, `TestAServersOtherMessagesNeitherCountNorFlag` and `TestAFollowerKnowsTheFormatFromTheLinesBeforeItsFirst`.

**Cost.** A followed log's buffer is 192 KiB larger. A custom format with the common one's head and no `status` in its place is flagged if that name is asked for, where the label was empty.
