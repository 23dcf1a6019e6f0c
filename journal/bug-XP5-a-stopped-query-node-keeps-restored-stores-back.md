# XP5: After a restore from before an upgrade, one stopped node stopped HA writes

**Found by** a model that tested upgrades.

**How it showed.** The stores were at the old version and the running query node at the new one. HA writes and exemplars got 503 until the other query node started.

**Cause.** `KeepVersion` asked for all that a first finish needs, which is an answer from every node.

**Fix.** Every node could run that version once, so only one that shows an older build now stands in the way.

**Tests:** `TestAQueryNodeBringsRestoredStoresBackFromVersion3`, its twin for version 4, and `TestOnlyAnOlderBuildKeepsAClusterFromAVersionThatItHadReached`.
