# AD1: With windows, a deletion gives 503 to writes of other new series

- **Found by** a model that [audited windows on separate machines](895-audit-windows-on-machines.md). In a minute without faults, three writes got "series were deleted", and none had a deleted series.
- **Cause.** A new series of a key with several generations is looked for on each candidate shard. If one of them had deleted anything since the request was sent, `checkNotOvertaken` refused the request.
  It did not ask which series were deleted, or whose. The fence of the shard that takes the write does ask, so the plain hash is spared.
- **Effect.** One 503, also for another job or tenant. Nothing is lost, and the resend is stored.
- **Fix.** A candidate that has deleted anything meanwhile is asked which series, as the shard that takes the write is. If it cannot say, the write still gets 503.
- **Tests.** `TestADeletionSparesAnotherJobsNewSeriesInWindows` failed before. `TestAHeldBackfillDoesNotBringDeletedSeriesBackOnAnotherShard` holds the other side.
