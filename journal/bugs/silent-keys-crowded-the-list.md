# Silent keys crowded the list

**How it showed.** A tester had 4,500 addresses pass a slow limit once. For five minutes the only key that was over its rate found no room among them.

**The cause.** A full list was ordered by remembered demand, which stays as it is while a key is silent.

**The fix.** A key's place halves with each epoch in which it is not over.

**Test.** `limit.TestKeysThatHaveFallenSilentGiveWayToOneThatIsOver`.
