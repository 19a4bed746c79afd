# A promise that was never kept

**Found by** `TestSeriesAreWholeWhenEveryLinkIsSlow` and `TestSeriesAreWholeAtThePromisedDelay`, once [losses were redrawn](../keyed-loss.md).

**How it showed.** With every link 500 or 600 ms slower and 10% loss, a reader ended an epoch without its figures. In one trace it asked a stripe's root five times in 13 s for a layer of 291 bytes. The root had the layer, and took each request.

**The cause.** A node on slow links may take them for a queue, and then has little more than [the reserve](../../docs/contributing/design.md#the-rate-limit-on-datagrams) for retries. A root's first try is a reply, and so is paid for. If that was lost, the layer waited for the reserve behind all else.
The reader's next request paid for another reply, but the root only noted that the layer was promised already. Its notices, which say that a layer is on its way, cost a datagram each, as the layer would have. They also kept the reader from asking again for up to 6 s.

**The fix.** A reader of a layer that fits one datagram gets no notice. If it asks again, the reply is the layer. Longer layers are sent as before, since starting one afresh would add to a real queue.

**Tests.** `series.TestAReaderThatAsksAgainIsSentAShortLayerAtOnce` and `TestOnlyALongLayerIsWorthANotice` fail without it. The three draws that were traced pass with it. With three latecomers, 1 of 8 draws failed before, and none of 12 after, which is too few to give a rate.

**What is left.** The usual fetch is no quicker: 1.3 s, and about 4 s for the slowest 1%. Two losses in a row can still take nearly 8 s, which is too long after a revision at 10 s.

**Cost.** None was seen under overload. On five seeds of `bench --day starved --series-per-node 100`, 35 of 40 epochs were whole, as with 25870f5.
