# SH2: a query after a deletion got an error that named the deleted series

**Found** by a model that tested caches and shared work.

**Showed.** A request that was sent after the 204 got the 422 of the same request from before it.

**Cause.** A reader that joined a computation held its value to the reader's own view, but took its error unjudged.

**Fix.** An error of execution is shared only if the reader could use every step at that pin, and has heard of no later deletion.

**Cost.** Such a reader computes again.

**Test.** `cache.TestAnErrorFromBeforeADeletionIsNotShared`.
