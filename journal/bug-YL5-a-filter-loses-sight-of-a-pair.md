# YL5: A filter stops keeping its series once its label becomes a replica label

**Found by:** a model that tested the leads of earlier reports, on 7e807655.

**How it showed:** `{replica="a"}:400d` was set, and later `--ha-replica-label replica`. New samples then had the cluster's retention, without a word.

**Cause:** Filters do not see a copy's replica label, and only a new filter was checked against the flags.

**Fix:** For such a filter, every change of the settings, and a chore within 20 s, adds one that keeps the pair's series as long as any sender's would have been kept (`Rules.KeepingCopies`). It can only lengthen. Letting filters see the label was rejected, since copies must expire together and it changes `Apply`. Refusing the flag would stop the senders.

**Cost:** The new filter also keeps other series that have the group's label and no replica label. It is not added if there are 64 filters, or if it would pass 1,024 bytes.

**Test:** `TestAFilterGoesOnKeepingSeriesWhoseLabelBecomesAReplicaLabel` in `internal/base/settings`.
