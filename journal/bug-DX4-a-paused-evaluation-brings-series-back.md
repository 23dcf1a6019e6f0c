# DX4: an evaluation that was paused brings deleted series back

**Found by** a model that tested the fixes of deletions. It stays open.

**How it shows.** A group's owner is paused during an evaluation. The group is removed, and its series are deleted. In 2 of 10 rounds, 640 or more of 800 series were back once the owner went on.

**Cause.** `Router.Record` dates a result when it is written, so the evaluation's remaining rules pass [the fence](bug-K6-fence-writes-from-before-a-deletion.md). So does each retry.

**A fix that was not tried.** Date all of an evaluation's writes by its start. One that is refused must then end the evaluation, which is made again only once the node has read the current groups.

**Test.** `ingest.TestKnownARulesResultFromBeforeADeletionDoesNotUndoIt`.
