# SM2: a deletion beside an old topology got 204, and the series still showed

**Found** by a model that tested rules.

**Showed.** A replica of a child was paused during a deletion of 200 series. It later showed 99 of them.

**Cause.** That of [GW2](bug-GW2-count-the-committed-holders.md).

**Fix.** The same. The roll call counts too, so nothing is deleted. A purge also waits for a store that the shard is leaving.

**Cost.** `clean_tombstones` waits while a shard moves.

**Test.** `ingest.TestWorkThatNeedsAllReplicasFailsOnANodeThatHasHeardOfTwo`.
