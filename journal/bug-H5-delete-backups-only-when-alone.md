# H5: two backups at once left none

**Showed.** Two runs of `backup --keep 1` overlapped. Both succeeded, and no backup could be restored.

**Cause.** A run deleted every file that no saved catalogue had, and so those of a run that had yet to save its own.

**Fix.** Each run writes a marker first, and deletes only if it finds no other. Each copy of a file has a key of its own, so a run that begins later needs nothing that is being deleted. Nothing is deleted unless the newest backup has all its files. Waiting for a lock was rejected: a paused run cannot be told from a dead one.

**Test.** `backup.TestOverlappingRunsLeaveOnlyWholeBackups`, which stops two runs at every pair of calls; `TestAKilledRunHoldsUpDeletingForADay`.

**Cost.** After a run is killed outright, older backups stay for a day, unless its marker is removed.
