# Surveys called running nodes unheard

**Found by** a tester, on 10,000 real agents of which 2% crashed in each epoch. `members --problems` called up to 4,106 running nodes unheard.

**Cause.** A survey's questions travel inside routed messages, and those were paid for from the budget for upkeep. Crashes use that up, and on a busy host it gains one datagram in 3 s. So a question waited until its asker had given up on all the nodes behind it.

**Fix.** A routed question is paid for as a read, like its answer (`link.DeliverAs`).

**Test.** `faults.TestASurveyOnBusyHostsHearsEveryRunningNode`. Without the fix it hears 237 of 288.

**Cost.** None while nobody asks. The budget for reads bounds the questions, and the wire is unchanged.
