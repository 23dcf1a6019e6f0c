# UW3: An import of deleted series from the standby stores nothing, and says that it is finished

**Found by:** a model that tested upgrades and restores.

**How it showed:** After the changelog's remedy for a doubled pair, a minute had 0 of 240 samples. The import called them not needed.

**Cause:** `up` was not deleted, so the cluster's sender kept its turns. A deleted series passes for one that its scrapes lacked.

**Fix:** The import counts apart the samples that nothing covers, says what to do, and does not say that it is finished. The remedy names whole targets, with `up`.

**What failed, or was rejected:** Storing those samples was rejected, since that is OP1. So the standby alone still does not bring back brief series while their `up` stays.

**Cost:** One search for each sample of a replica. It was not measured.

**Test:** `TestOnlyCoveredSamplesCountAsNotNeeded` in `internal/cli/importer`.
