# AD1: With windows, a deletion gives 503 to writes of other new series (open)

- **Found by** a model that [audited windows on separate machines](895-audit-windows-on-machines.md). In a minute without faults, three writes got "series were deleted", and none had a deleted series.
- **Cause.** A new series of a key with several generations is looked for on each candidate shard. If one of them has deleted anything since the request was sent, `checkNotOvertaken` refuses the request.
  It does not ask which series were deleted, or whose. The fence of the shard that takes the write does ask, so the plain hash is spared.
- **Effect.** One 503, also for another job or tenant. Nothing is lost, and the resend is stored.
- **What was tried.** No fix yet. The candidates would have to be asked about the request's series, as `markOvertaken` does. A mistake there brings deleted samples back.
- **Test.** `TestKnownADeletionSparesAnotherJobsNewSeriesInWindows`, beside one that passes under the hash.
