# OP6: An import after a deletion sends nothing

**Found by:** a model that tested the operator's tools, on release 0.2.0.

**How it showed:** Imported series were deleted, and the same import ran again. It said that it was finished, with 0 of 1,000 samples stored.

**Cause:** The progress of blocks was trusted for ever. Only a restore or a recovery voided it.

**Fix:** Progress belongs to one attempt, and ends with it. Its key also has each shard's last deletion, which `status/cluster` now shows, and the version of the settings, since a shorter retention removes samples too.

**What failed, or was rejected:** Putting deletions into `Target` was rejected: any tenant's deletion would then fail a running import at its end.

**Cost:** A finished import of blocks reads them all again when it is repeated. It sends only what the cluster lacks. A query node of 0.2.0 shows no deletions, so through one an interrupted import still trusts its progress.

**Test:** `TestImportResumesAndSkipsNothing` and `TestADeletionVoidsTheProgressOfAnInterruptedImport` in `internal/cli/importer`.
