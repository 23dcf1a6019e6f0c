# YL3: Deleting the standby's copies deletes the leader's

**Found by:** a model that tested the operator's tools, on 7e807655.

**How it showed:** `x{__replica__!="a"}` got 204, and all of a's samples went too.

**Cause:** The deletion refused only selectors that read one sender. A matcher that the empty value satisfies reads the merged series, and so took every copy.

**Fix:** Any matcher of a label that has named a sender gets 400.

**Cost:** Such a selector can no longer delete series that merely store a label of that name. Other labels can.

**Test:** `TestADeletionTakesNoMatcherOfAReplicaLabel` in `internal/store/shard`.
