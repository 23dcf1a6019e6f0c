# DX4: An evaluation that was paused brought deleted series back

Found by a model that tested the fixes of deletions.

- **How it showed:** A group's owner was paused during an evaluation, the group removed, and its series deleted. In 2 of 10 rounds, 640 or more of 800 series were back once the owner went on.
- **Cause:** `Router.Record` dated a result when it was written, so the evaluation's remaining rules passed [the fence](bug-K6-fence-writes-from-before-a-deletion.md). So did each retry.
- **Fix:** All of an evaluation's writes are dated by its start. One that is refused ends it, and it is made again if the node still has the group.
- **Cost:** An evaluation that a deletion of its series overtakes is late by its retries, up to 4 s. The writes of one that takes over a second count as held up, so they may cost a round to the leader.
- **Test:** `ingest.TestARulesResultFromBeforeADeletionDoesNotUndoIt` and `TestAPausedEvaluationBringsNoDeletedSeriesBack`.
