# A revoked watch, a read at a stop, and dead links

**Found by** the review of 78fb152.

**A watch whose token was revoked** ended with "cannot reach an agent". The agent ends such a stream without a word, since its status is long sent, and the client took every end for a lost connection.
Now a client with a token asks for the status once when its stream ends, and reports a 401 or 403 as the cause. A last event that gave the reason would have broken readers who take every event for an answer.
It costs one request for each stream that ends. The test is `TestAWatchSaysThatItsTokenIsRevoked`.

**A waiting read got 503 from a stopping agent**, with the reason that the epoch had no answer yet, and the manual spoke of that 503 only for writes. The status is right, since there are no figures.
The reason is now "the agent is stopping", and the manual says so. The test is `TestAWaitThatAStopCutsShortSaysSo`.

**The packaged manual had 11 dead links**, to the journal and an example, which the packages left out. They are now packaged, and `TestThePackagedDocsLinkOnlyToWhatIsPackaged` follows every link.
