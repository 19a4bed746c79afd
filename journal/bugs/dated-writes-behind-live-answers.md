# A minute from live answers lacked its dated writes

On two real agents, 217 dated writes were in plain windows and absent by region, three minutes after the last fault. All their rows were there.

A minute that is still owed comes from the reader's own answers if those count far more node-epochs than its rows. Here both counted 10, but a breakdown goes by what the rows owe, which made it 8.
Counting better would have mended only that record. No count of nodes shows which view has more writes, since a dated write is in no answer, and a lost row's writes are in nothing else.

So from a minute after its end, such a minute is read from both, and each metric of each region comes from the one that has more of it. Keepers choose in the same way.
To always take the rows would be simpler, but then a fleet that is half upgraded, or the side of a cut with no keeper, would lose most of its minute. The price is one more read of the keepers, for those minutes only.

`TestAMinuteWhoseAnswersCountMoreKeepsItsDatedWrites` showed it by region, and in plain windows too once the live rows were lost.

## The other way round, in an upgrade

Four of nine agents of 25870f5 were upgraded just after a minute's end. That minute was final with 5,699 writes, and two minutes later final with 5,244.
The four had made rows of its last epoch, and a minute that owed nothing took every epoch that had rows from those. Its answer counted nine.
Where the first epochs have answers and no rows, the rest are now compared in the same way, and on nine real agents the minute kept its 6,375. It still ceases to be `final` for a minute, while the rows arrive. Once those answers are an hour old, the minute has only the rows.
