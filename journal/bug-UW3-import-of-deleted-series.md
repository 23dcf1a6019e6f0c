# UW3: An import of deleted series from the standby stores nothing, and says that it is finished

**Found by:** a model that tested upgrades and restores.

**How it showed:** After the changelog's remedy for a doubled pair, a minute had 0 of 240 samples. The import called them not needed.

**Cause:** `up` was not deleted, so the cluster's sender kept its turns. A deleted series passes for one that its scrapes lacked.

**Fix:** The import counts apart the samples that nothing covers, says what to do, and does not say that it is finished. The remedy names whole targets, with `up`.

**Still open.** The standby alone does not bring back brief series while their `up` stays. On a rerun the minute still had 0 of 240 samples, and the import named 890 samples that it had left out. The other server then brought back all.

**What failed.** A prototype stored a replica's series whenever the cluster had no sample of it. That passed the test of what is open, and failed `e2e.TestAnImportTakesWholeScrapesFromOneReplicaAtATime`, where a state counted twice. That is OP1.

**Why no rule can do both.** Take two runs in which the standby has a brief series. In one, the elected sender never saw it. In the other it did, and the series was deleted and purged.
The source and the cluster's samples are the same, yet the import must leave it out in the first and store it in the second. Only the operator knows which it is, and says so by deleting the target's `up`.

**Cost:** One search for each sample of a replica. It was not measured.

**Test:** `TestOnlyCoveredSamplesCountAsNotNeeded` in `internal/cli/importer`, and for what is open `TestKnownAStandbyBringsBackABriefDeletedSeries`.

What is left is **no bug** ([733](733-check-the-verdicts-on-open-bugs.md)), so no test is expected to fail for it any more.
