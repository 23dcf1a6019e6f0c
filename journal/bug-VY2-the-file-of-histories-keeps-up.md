# VY2: the file of histories went back, or was late

**Showed.** In tests: the last reports of two stores that had been silent for 32 changes of leader replaced a later log in the file. And a new history was saved up to a second late.

**Cause.** [LY1](bug-LY1-remember-only-what-two-stores-say.md) took any seconded log that the file did not reach for a later one. And it saved at once when the first store had a history, which is too early.

**Fix.** Only a part of the log that the node goes by counts. A history is saved as soon as it is seconded.

**Test.** `feed.TestOldReportsDoNotTakeTheFileBack`, `TestAHistoryIsSavedAsSoonAsItIsSeconded`.
