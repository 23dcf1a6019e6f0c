# GW4: after a split, the other half keeps a deleted label in its manifest

**Found by** a model that tested growth.

**How it showed.** A late series was written, its shard split, and the series was deleted and purged. Its label stayed in the manifest of the other half, on three stores. Once it also stayed in the logs of the first stores.

**Cause.** Both halves inherited the log of changes, which has the labels of late series. A deletion goes only to the half that owns the series. And entries that a log had dropped after a move or a snapshot stayed in its segments until newer ones pushed them out.

**Fix.** A split counts as a deletion of the other half's series, in both halves: it drops those labels, and has the log cut. A checkpoint whose last split lies beyond its last deletion was written by 0.2.0, and gets the same when it is loaded. Segments with dropped entries are cut at once.

**Cost.** Each split, and each move off a store, costs one checkpoint of each of that store's shards.

**Tests.** `TestAPurgeLeavesNoLabelAfterAnyTwoOperations` and `TestASplitOfVersion2IsPurgedWhenItIsLoaded`.
