# CX2: `fanout recover` returns only when the old history's leases have run out

**Showed.** After a recovery that lost writes had returned, a query reported a seal, and remote write then stored samples behind it.
**Cause.** A query node never took a seal back. Since [Q5](bug-Q5-name-a-log-by-its-eras.md) it does, but only with the store's next report. Until then it answered by the last one: for 200 ms in 4 of 4 such recoveries, with a seal 13 s too far.
**Fix.** The command waits for a lease (`store.Recover`), as a change of settings does.
**Test.** `query.TestNoSealOfTheOldHistoryIsReportedOnceARecoveryHasReturned`.
**Cost.** The command takes 1.6 s longer.
