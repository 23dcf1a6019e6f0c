# TX3: `--keep` deleted files that no backup had stored

**Showed.** Everything under the place's `shards/` that no catalogue named was deleted, such as another cluster's backups in a folder there.

**Cause.** Any such file was taken for one that an interrupted run had left.

**Fix.** Only files with a name that a run gives are deleted.

**Test.** `backup.TestKeepDeletesOnlyWhatABackupHasStored`.
