# A fall that was not saved

**Found by** a tester, on real agents.

**How it showed.** Two agents of 15 left, or were forgotten, and the rest lost power within the minute. They came back as `partial`, 13 of 15.

**Cause.** State was saved at once only when the expected count grew.

**Fix.** It is saved at once whenever the count changes. `TestStateIsSavedAsSoonAsTheFleetShrinks`.

**Cost.** One more save on every node for each epoch in which the count falls.
