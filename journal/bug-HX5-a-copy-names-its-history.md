# HX5: a copy is taken only from the replica's own history

**Showed.** A store came back on a folder of another history while a peer was copying from it. The peer applied those entries to its own samples, or gave way although its history was the right one.

**Cause.** Only reports named a history. A copy of files resumes for up to ten minutes, from whatever its source then has.

**Fix.** An excerpt names its history, which must be the one that its source had reported. A snapshot must be of the replica's history, or of what its last fork has kept.
Ancestors cannot decide that: a copy that was set aside has none.

**Test.** `replica.TestNothingIsCopiedFromAPeerThatHasChangedItsHistory`, `store.TestTheManualsWayBackToACopy`.

**Cost.** 8 bytes in each excerpt.
