# A clock that crept

**Found by** a tester, on real agents. It is open.

**How it showed.** A node's clock took two steps of 0.35 s, two epochs apart. It was then 0.7 s off, and still confirmed writes and was counted. One step of 0.7 s makes it sit out.

**Cause.** A node that is in the majority's total asks nobody the time, and each such total renews the time that steps are measured from. What bounds the error is that peers drop datagrams from over 0.75 s ahead. A simulated node that was 1.05 s behind was counted, and one at 1.4 s was not.

**Not tried.** A few measurements in a row that disagree could start a poll. But a verdict drops the node's confirmed writes, and in a fleet whose clocks are spread over 0.6 s the poll could go against a node that does no harm. That needs a test of such fleets first.

**Test.** `TestAClockThatIsOffBySmallStepsSitsOut` in `lab/faults` is expected to fail.
