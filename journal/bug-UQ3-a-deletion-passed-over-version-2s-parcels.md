# UQ3: Until an upgrade was finished, samples that were set aside brought a deleted series back

**Found by:** a model that tested upgrades.

**How it showed:** With the new program on every node at cluster version 2, a deletion and a purge got 204, and the series showed about 20 s later.

**Cause:** TN6's fix needs an entry of version 3. The query node took "cannot be erased" for success.

**Fix:** A shard lists its parcels at version 2 too, and the deletion gets 503 while one has its series. A leader that still runs 0.2.0 lists none, and so keeps that release's bug.

**Cost:** At version 2, such a deletion must be sent again once the samples have been stored or dropped.

**Test:** `TestADeletionIsRefusedWhileVersion2HasItsSeriesSetAside` in `internal/ingest`.
