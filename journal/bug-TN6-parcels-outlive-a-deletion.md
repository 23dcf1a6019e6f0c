# TN6: Samples that were set aside appear after their series was deleted

- **Found by** a model that tested tenants.
- **Cause.** A deletion matches only the index, and parcels are stored later.
- **Fix.** From version 3 on, a deletion lists all parcels, erases its series from them, waits for the orders that are out, and surveys again. Each deciding shard then purges its log.
- **Test.** `TestSamplesThatAreSetAsideDoNotOutliveADeletion` in `internal/ingest`.
- **Cost.** A second survey, and a checkpoint on each shard that has HA state.
- **Left.** A target's own labels stay until it is forgotten.
