# DX6: a fenced write put deleted labels back into the log

**Found by** a model that tested the fixes of deletions.

**How it showed.** A paused node went on with its write after the purge. The series stayed deleted, but their labels were in all three logs again.

**Cause.** The node sent the labels of unknown series before [the fence](bug-K6-fence-writes-from-before-a-deletion.md) had judged the write.

**Fix.** A leader that asks for labels says if the batch may be older than its last deletion. The node then judges it first.

**Cost.** One more poll for such a batch.

**Test.** `ingest.TestAWriteFromBeforeADeletionDoesNotUndoIt`.
