# UQ2: during an upgrade, a deletion failed writes of other series

**Found by** a model that tested upgrades. It came with the fix of K6, and was in no release.

**How it showed.** With leaders of 0.2.0 and a deletion each second, 396 of another tenant's 934 writes of new series got 503.

**Cause.** Such a leader cannot say which series it has deleted, so the query node took all for deleted.

**Fix.** Before cluster version 3 it then asks the followers. The manual upgrades one zone of stores before any query node.

**Cost.** If none of them knows either, the batch waits half a second, and those writes still get 503.

**Test.** `ingest.TestAFollowerSaysWhatWasDeletedIfTheLeaderCannot`.
