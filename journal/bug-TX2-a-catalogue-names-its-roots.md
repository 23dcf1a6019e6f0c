# TX2: after a second `init`, `--keep` deleted the backups of the first

**Showed.** A cluster was begun again under the same name. The next `backup --keep 1` deleted the only copy of its old samples.

**Cause.** A catalogue named only the cluster, whose name comes from the topology.

**Fix.** It also names each shard's root history, which `restore` and `recover` keep. A place whose last backup has other roots is refused.

**Test.** `backup.TestASecondInitDoesNotRollAwayTheBackupsOfTheFirst`, and for the roots themselves `e2e.TestStoresAreRestoredInPlace`.

**Cost.** One more field in the catalogue, and in the reply of `/api/v1/backup`.
