# S13: the manual restored into the wrong folder

**Showed.** Every command succeeded, and nothing was rolled back.

**Cause.** Its `restore --dir` was the parent of its `store --data`.

**Fix.** It names the same folder, and says to move the old one aside first.

**Test.** `e2e.TestTheManualRestoresIntoTheStoresOwnFolder`; `TestStoresAreRestoredInPlace` runs the steps.
