# OP1: Importing from an HA standby makes a healthy pair count twice

**Found by:** a model that tested the operator's tools, on release 0.2.0.

**How it showed:** `count(state)` was 20 in both servers, and 31 in Fanout after the import.

**Cause:** The import chose a replica for each series. One that only the standby had seen passed for one long hole.

**Fix:** Turns for each target, by its `up`: see [415](415-import-by-turns.md).

**What failed, or was rejected:** At first a handover cost a series that only the standby has one sample, since its new stale marker kept that sample away. A marker no longer does that to a run that outlasts it.

**Cost:** One more read of `up` for each day, in the source and in the cluster.

**Test:** `TestAnImportTakesWholeScrapesFromOneReplicaAtATime` in `test/e2e/import_replicas_test.go`.
